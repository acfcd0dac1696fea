#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "base/errors.hpp"
#include "base/log.hpp"
#include "filter/command.hpp"
#include "filter/probe_relay.hpp"
#include "filter/transport.hpp"
#include "filter/xdp/interface_lock.hpp"
#include "filter/xdp/link_monitor.hpp"
#include "filter/xdp/requirements.hpp"
#include "lease/lease_writer.hpp"
#include "xdp/attachment.hpp"
#include "xdp/device.hpp"
#include "xdp/driver_features.hpp"

namespace syntick {
namespace {

std::optional<std::string> join_problems(const std::vector<std::string>& problems) {
  return problems.empty() ? std::nullopt : std::optional(fmt::format("{}", fmt::join(problems, "; ")));
}

void require_no_problems(const std::vector<std::string>& problems) {
  if (const std::optional<std::string> message = join_problems(problems)) throw InputError(*message);
}

class XdpTransport final : public FilterTransport {
 public:
  void declare_options(OptionSet& options, const NodeConfig& /*config*/) override {
    options.add_string("interface", "NAME", "Receive and return Ethernet frames on this interface",
                       interface_.name);
    options.add_flag("overload-shedding",
                     "With --interface: shed SYNs while a CPU cannot keep up, which is the default",
                     is_overload_shedding_);
    options.add_integer("server-mtu", "With --interface: the servers' largest MTU, if it is below 1500",
                        server_mtu_, 576, 65'535);
    options.add_flag("offload", "Has no effect: the XDP program always answers the SYNs", is_offload_);
    options.add_validator([this] {
      if (!is_offload_)
        throw InputError("offload = false selected AF_XDP, which was removed; delete that setting");
    });
  }
  std::string get_selecting_flag() const override { return "--interface"; }
  bool is_selected() const override { return !interface_.name.empty(); }
  bool uses_filters() const override { return false; }

  std::shared_ptr<FilterState> create_state(const NodeConfig& config, const FilterPolicy& policy) override {
    interface_ = find_interface(interface_.name);
    initial_topology_ = read_topology(interface_);
    require_no_problems(find_process_problems());
    require_no_problems(find_setup_problems(initial_topology_, server_mtu_));
    interface_lock_ = try_lock_interface(interface_);
    previous_program_ = open_attached_program(initial_topology_.interface, kFilterProgramName);
    if (!interface_lock_.is_open()) {
      throw std::runtime_error(
          fmt::format("another filter is running on {}; stop the process first", interface_.name));
    }
    load_program(config.services);
    policy.initialize_state(*program_->get_filter_state());
    return program_->get_filter_state();
  }

  ServiceSet set_services(const ServiceSet& services) override {
    program_->set_services(services);
    monitor_->set_services(services);
    relay_->set_services(services);
    return services;
  }

  void add_workers(Node& node, const NodeConfig& config, std::deque<Filter>& /*filters*/) override {
    KeyringWatcher& watcher = node.get_keyring_watcher();
    monitor_.emplace(initial_topology_, config.services, *program_, watcher.make_reader(), server_mtu_);
    relay_.emplace(config.services, program_->get_probe_log());
    // A program whose lease has another layout keeps answering until this one has keys.
    const bool is_attachment_deferred = previous_program_.is_open() && !program_->is_lease_reused();
    if (!is_attachment_deferred) attach_program();
    Node::drop_capabilities({CAP_NET_ADMIN});  // a new member needs its offload settings changed

    // The worker owns the writer, which must not outlive the node's watcher.
    node.add_worker("link-monitor", [this, is_attachment_deferred,
                                     writer = std::make_shared<LeaseWriter>(watcher, program_->get_lease())](
                                        WorkerContext& context) {
      if (is_attachment_deferred && wait_for_lease(context)) attach_program();
      monitor_->run_loop(context);
    });
    node.add_worker("loss-monitor", [this](WorkerContext& context) { monitor_->run_lockless_loop(context); });
    node.add_readiness_check([this] { return join_problems(monitor_->get_report().problems); });
    node.add_status_section("xdp", [this] { return describe_transport(); });
    node.add_status_section("max_mss", [this] { return monitor_->get_report().topology.get_max_mss(); });
    node.add_traffic_source([this](TrafficCounts& totals) { program_->add_traffic_counts(totals); });
    node.set_probe_log(program_->get_probe_log());
    node.set_sample_ring(program_->get_sample_ring());
    node.add_admin_page("/relay", [this](const HttpRequest& request) {
      return relay_->handle_request(request, monitor_->get_report().topology.list_links());
    });
    add_metrics(node.get_metrics());
  }

  void check_host(const NodeConfig& config, HostCheck& check) override {
    check.add_problems(find_process_problems());
    const bool can_load = check.problems.empty();
    Topology topology;
    if (!check.run_step([&] { topology = read_topology(find_interface(interface_.name)); })) return;
    check.add_problems(find_setup_problems(topology, server_mtu_));
    check.add_problems(find_link_problems(topology, check.read_keyring_mss(config.keyring).value_or(0)));
    if (!find_stacking_problem(topology)) check.run_step([&] { check_driver_features(topology, check); });
    check.run_step([&] { open_attached_program(topology.interface, kFilterProgramName); });
    if (can_load) check.run_step([&] { load_program(config.services); });
  }

  uint64_t count_own_packets(Outcome outcome) const override {
    return program_->read_counters().packets[static_cast<size_t>(outcome)];
  }

  uint64_t count_own_completions(Validation validation) const override {
    return program_->read_counters().completions[static_cast<size_t>(validation)];
  }

  uint64_t count_own_overflows() const override { return monitor_->get_report().overflow_count; }

 private:
  // Returns false if the node stops first.
  bool wait_for_lease(WorkerContext& context) const {
    constexpr int64_t kPollIntervalNs = 5 * kNanosecondsPerMillisecond;
    while (context.continue_running()) {
      if (get_remaining_lease_ms(program_->get_lease()) > 0) return true;
      context.wait_for_timeout(kPollIntervalNs);
    }
    return false;
  }

  // XDP_TX has no qdisc, so a burst of replies that fills a transmit ring drops sessions' frames too.
  void enlarge_rings() const {
    for (const Member& member : initial_topology_.members) {
      if (const uint32_t size = enlarge_transmit_rings(member); size != 0)
        log_info("enlarged the transmit rings of {} to {} descriptors", member.name, size);
    }
  }

  void attach_program() {
    // With a previous program the filter may be inserted, and its link must not be reset.
    if (!previous_program_.is_open()) enlarge_rings();
    attach_xdp_program(initial_topology_, program_->get_descriptor(), previous_program_.get());
    previous_program_ = {};
  }

  void load_program(const ServiceSet& services) try {
    program_.emplace(previous_program_.get());
    program_->take_over_services(services, previous_program_.get());
    for (XdpCpuState& cpu : program_->get_cpu_states()) cpu.is_shedding_enabled = is_overload_shedding_;
  } catch (const std::system_error& error) {
    if (error.code() == std::errc::not_enough_memory) throw;
    throw InputError(fmt::format("{}; the filter needs Linux 6.1 or later, with BPF and BTF", error.what()));
  }

  nlohmann::json describe_transport() const {
    const Topology topology = monitor_->get_report().topology;
    nlohmann::json members = nlohmann::json::array();
    for (const Member& member : topology.members) {
      members.push_back(
          {{"name", member.name}, {"driver", member.driver}, {"queue_count", member.queue_count}});
    }
    return {{"interface", interface_.name},
            {"members", members},
            {"queue_count", topology.count_queues()},
            {"zero_copy", false},
            {"offload", true},
            {"key_lease_remaining_ms", get_remaining_lease_ms(program_->get_lease())}};
  }

  void add_metrics(MetricRegistry& metrics) const {
    metrics.add_counter("bypassed_syns", "SYNs forwarded to the servers because the key lease had ended.",
                        [this] { return program_->read_counters().bypassed_syns; });
    metrics.add_gauge("overloaded_cpus",
                      "CPUs that shed SYNs because they cannot keep up with their receive rings.",
                      [this] { return program_->count_overloaded_cpus(); });
    metrics.add_counter("offloaded_syns", "SYNs answered inside the XDP program.",
                        [this] { return count_own_packets(Outcome::kSynAnswered); });
  }

  Interface interface_;
  uint32_t server_mtu_ = kInternetMtu;
  bool is_offload_ = true;
  bool is_overload_shedding_ = true;
  Topology initial_topology_;
  FileDescriptor interface_lock_;
  FileDescriptor previous_program_;  // until it is replaced
  std::optional<FilterProgram> program_;
  std::optional<LinkMonitor> monitor_;
  std::optional<ProbeRelay> relay_;
};

}  // namespace

std::unique_ptr<FilterTransport> make_xdp_transport() { return std::make_unique<XdpTransport>(); }

}  // namespace syntick
