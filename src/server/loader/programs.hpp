// Loads the server's BPF programs for its interfaces, and shares memory with them.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <optional>
#include <span>

#include "base/interface.hpp"
#include "bpf/object.hpp"
#include "directory/program.hpp"
#include "server/abi/drain.hpp"
#include "server/abi/settings.hpp"
#include "server/loader/attachment.hpp"
#include "server/loader/egress_programs.hpp"
#include "server/loader/netfilter_setup.hpp"

namespace syntick::server {

enum class Purpose : uint8_t {
  kServing,
  kHostCheck,  // the programs share no state with attached ones, and handle only the self-test's packets
};

class Programs {
 public:
  // Takes over the lease, the replay memory and the queue of the attached program, which runs on until
  // attach_steering(). Nothing after the constructor needs more than CAP_NET_ADMIN.
  explicit Programs(const std::vector<Interface>& interfaces, Purpose purpose = Purpose::kServing,
                    const directory::ForwardingProgram* forwarding = nullptr);

  // Takes effect atomically. One thread at a time may call it.
  void set_services(const ServiceSettings& services);
  // By make_redirect_key(): the listeners to which NAT sends the services' ports. For the same thread.
  void set_redirects(const std::map<uint32_t, Endpoint>& redirects);
  // Before attach_steering(), and after a change of the routes.
  void observe_replies(std::set<uint32_t> interface_indexes);
  // Before attach_steering(), with DeviceReport::host_namespace_id.
  void set_host_namespace(std::optional<int32_t> id) const {
    settings_->host_namespace_id = id.value_or(0);
    settings_->is_in_container = id.has_value();
  }
  void attach_steering();
  // Another program that runs first could hide packets. Returns false if the steering program was removed.
  bool keep_steering_first(const Interface& interface);

  const InterfaceTable& get_interface_table() const { return settings_->interfaces; }
  SharedState& get_state() const { return *state_; }
  DrainState& get_drain_state() const { return *drain_state_; }
  ReplaySet get_replay_set() const {
    return {tables_[0].replay_buckets, kReplayBucketCount, state_->hash_key};
  }
  HeldSegments& get_held_segments() const { return tables_[0].held_segments; }
  HeldSegments& get_overflow_segments() const { return overflow_segments_[0]; }
  KeyHistories& get_key_histories() const { return *key_histories_; }
  // Gives any map or program by its name: get_map_descriptor(), map_value() and get_program_descriptor().
  const BpfObject& get_object() const { return object_; }
  NetfilterSetup& get_netfilter() const { return *netfilter_; }
  SelfTestSettings& get_self_test_settings() const { return settings_->self_test; }
  ServiceObservations& get_observations(uint32_t service_index) const {
    return settings_->observations[service_index];
  }
  CpuCounts& get_self_test_counts() const { return counts_.get()[cpu_count_]; }
  int get_steering_program() const { return object_.get_program_descriptor("syntick_steer"); }
  int get_injection_program() const { return object_.get_program_descriptor("syntick_inject"); }
  int get_upcall_queue() const { return object_.get_map_descriptor("upcalls"); }

  std::span<CpuCounts> get_cpu_counts() const { return {counts_.get(), cpu_count_}; }
  // The sum over all CPUs of the counter that `select_count(CpuCounts&)` returns.
  uint64_t sum_counts(const auto& select_count) const {
    uint64_t sum = 0;
    for (CpuCounts& counts : get_cpu_counts()) {
      sum += std::atomic_ref(std::invoke(select_count, counts)).load(std::memory_order_relaxed);
    }
    return sum;
  }

 private:
  // An interface, and what an earlier process has attached for it.
  struct Attachment {
    Interface interface;
    std::vector<FileDescriptor> old_programs;
    AttachedEgressPrograms old_egress_programs{interface.index};
  };

  void map_tables(const std::set<std::string>& reused_maps, Purpose purpose);
  void replace_steering(Attachment& attachment) const;
  void move_steering_first(uint32_t interface_index) const;

  std::vector<Attachment> attachments_;
  uint32_t cpu_count_;
  BpfObject object_;
  std::set<uint32_t> egress_indexes_;       // of the interfaces that have the egress program
  std::map<uint32_t, Endpoint> redirects_;  // a copy of the BPF map
  std::shared_ptr<SharedState> state_;
  std::shared_ptr<DrainState> drain_state_;
  std::shared_ptr<AdmissionTables[]> tables_;
  std::shared_ptr<HeldSegments[]> overflow_segments_;
  std::shared_ptr<KeyHistories> key_histories_;
  std::shared_ptr<Settings> settings_;
  std::shared_ptr<CpuCounts> counts_;
  std::unique_ptr<NetfilterSetup> netfilter_;
};

// Throws InputError unless each exists, and is of a kind whose packets the programs can read.
std::vector<Interface> find_server_interfaces(const std::vector<std::string>& names);
// Throws if another interface has a steering program, which no process would supply. Requires CAP_SYS_ADMIN.
void require_no_other_steering(const std::vector<Interface>& interfaces);

// Null if `program` is of a version with another layout.
std::shared_ptr<SharedState> map_program_state(int program);

}  // namespace syntick::server
