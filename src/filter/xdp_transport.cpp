#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "base/errors.hpp"
#include "filter/transport.hpp"
#include "filter/xdp_attachment.hpp"
#include "filter/xdp_driver_features.hpp"
#include "filter/xdp_link_monitor.hpp"
#include "filter/xdp_overload_monitor.hpp"
#include "filter/xdp_requirements.hpp"
#include "keyring/watcher.hpp"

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
  void declare_options(OptionSet& options) override {
    options.add_string("interface", "NAME", "Receive and return Ethernet frames on this interface",
                       interface_.name);
    Option& offload =
        options.add_flag("offload",
                         "With --interface: answer SYNs inside the XDP program, which is the default. With "
                         "--offload=false, the workers answer them through AF_XDP",
                         is_offload_);
    offload.parse = [this, parse = offload.parse](const std::string& text) {
      parse(text);
      is_offload_requested_ = is_offload_;
    };
    options.add_flag("overload-shedding",
                     "With offload: shed SYNs while the card's receive rings overflow, which is the default",
                     is_overload_shedding_);
    options.add_validator([this] {
      if (is_offload_requested_ && !is_selected()) throw InputError("--offload requires --interface");
    });
  }
  std::string get_selecting_flag() const override { return "--interface"; }
  bool is_selected() const override { return !interface_.name.empty(); }

  std::shared_ptr<FilterState> create_state(const NodeConfig& config, const FilterPolicy& policy) override {
    interface_ = find_interface(interface_.name);
    initial_topology_ = read_topology(interface_);
    require_no_problems(find_process_problems());
    require_no_problems(find_interface_problems(initial_topology_));
    check_worker_count(initial_topology_, config.worker_count);
    load_program(config.services, initial_topology_);
    std::shared_ptr<FilterState> state = program_->map_filter_state();
    policy.initialize_state(*state);
    return state;
  }

  void set_services(const ServiceSet& services) override {
    program_->set_services(services);
    monitor_->set_services(services);
  }

  void add_workers(Node& node, const NodeConfig& config, std::deque<Filter>& filters) override {
    const Topology& topology = initial_topology_;
    const FileDescriptor previous_program = open_attached_program(topology.interface);
    for (Filter& filter : filters) workers_.emplace_back(filter, node.get_keyring_watcher().make_reader());
    // The sockets come first: if another filter holds a queue, its program stays in place.
    if (!has_sockets() || topology.interface.kind == "bond")
      interface_lock_.emplace(
          XdpSocketOptions{.interface_name = interface_.name, .frame_count = 2, .transmit_ring_size = 1});
    queues_.emplace(*program_, workers_, has_sockets()).update_queues(topology);
    attach_filter_program(topology, program_->get_descriptor(), previous_program.get());
    // Its first update covers the queues that virtio_net has just added.
    monitor_.emplace(topology, config.services, *program_, workers_, *queues_,
                     node.get_keyring_watcher().make_reader());
    // A new member needs its offload settings changed, and perhaps sockets.
    Node::drop_capabilities(has_sockets() ? std::vector{CAP_NET_ADMIN, CAP_NET_RAW, CAP_IPC_LOCK}
                                          : std::vector{CAP_NET_ADMIN});

    for (uint32_t index = 0; index < workers_.size(); ++index) {
      node.add_worker(fmt::format("filter-{}", index),
                      [this, index](WorkerContext& context) { workers_[index].run_loop(context); });
    }
    node.add_worker("link-monitor", [this](WorkerContext& context) { monitor_->run_loop(context); });
    if (is_offload_ && is_overload_shedding_) {
      node.add_worker("overload", [this](WorkerContext& context) {
        OverloadMonitor(interface_, *program_).run_loop(context);
      });
    }
    node.add_readiness_check([this] { return join_problems(monitor_->get_report().problems); });
    node.add_readiness_check([this, &watcher = node.get_keyring_watcher()]() -> std::optional<std::string> {
      if (!watcher.is_ready() || std::ranges::all_of(workers_, &XdpWorker::has_written_keys))
        return std::nullopt;
      return "the XDP program has no keys yet";
    });
    node.add_status_section("xdp", [this] { return describe_transport(); });
    node.add_status_section("max_mss", [this] { return monitor_->get_report().topology.get_max_mss(); });
    node.add_traffic_source([this](TrafficCounts& totals) { program_->add_traffic_counts(totals); });
    add_metrics(node.get_metrics());
  }

  void check_host(const NodeConfig& config, HostCheck& check) override {
    check.add_problems(find_process_problems());
    const bool can_load = check.problems.empty();
    Topology topology;
    if (!check.run_step([&] { topology = read_topology(find_interface(interface_.name)); })) return;
    check.add_problems(find_interface_problems(topology));
    check.add_problems(find_link_problems(topology, check.read_keyring_mss(config.keyring).value_or(0)));
    if (!find_stacking_problem(topology)) check.run_step([&] { check_driver_features(topology, check); });
    check.run_step([&] { check_worker_count(topology, config.worker_count); });
    check.run_step([&] { open_attached_program(topology.interface); });
    if (can_load) check.run_step([&] { load_program(config.services, topology); });
  }

  uint64_t count_own_packets(Outcome outcome) const override {
    return program_->read_counters().packets[static_cast<size_t>(outcome)] +
           (outcome == Outcome::kShed ? queues_->count_receive_drops() : 0);
  }

  uint64_t count_own_completions(Validation validation) const override {
    return program_->read_counters().completions[static_cast<size_t>(validation)];
  }

  uint64_t count_own_overflows() const override { return monitor_->get_report().overflow_count; }

 private:
  bool has_sockets() const { return !is_offload_; }

  // A bond may get its members later.
  void check_worker_count(const Topology& topology, uint32_t worker_count) const {
    if (!has_sockets() || topology.is_aggregate || topology.count_queues() >= worker_count) return;
    throw InputError(fmt::format(
        "{0} has {1} receive queues, fewer than --workers ({2}); lower --workers, or run `ethtool -L "
        "{0} combined {2}`",
        interface_.name, topology.count_queues(), worker_count));
  }

  void load_program(const ServiceSet& services, const Topology& topology) try {
    program_.emplace(XdpSettings{.is_offload = is_offload_, .is_aggregate = topology.is_aggregate});
    program_->set_services(services);
  } catch (const std::system_error& error) {
    if (error.code() == std::errc::not_enough_memory) throw;
    throw InputError(
        fmt::format("{}; the filter needs Linux 6.1 or later, with BPF and AF_XDP", error.what()));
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
            {"offload", is_offload_}};
  }

  void add_metrics(MetricRegistry& metrics) const {
    metrics.add_counter("bypassed_syns", "SYNs forwarded to the servers because a worker was stalled.",
                        [this] { return program_->read_counters().bypassed_syns; });
    metrics.add_counter("offloaded_syns", "SYNs answered inside the XDP program.",
                        [this] { return count_own_packets(Outcome::kSynAnswered); });
    metrics.add_counter("transmit_drops", "Replies dropped because an AF_XDP transmit ring was full.",
                        [this] {
                          uint64_t sum = 0;
                          for (const XdpWorker& worker : workers_) sum += worker.get_transmit_drop_count();
                          return sum;
                        });
  }

  Interface interface_;
  bool is_offload_ = true;
  bool is_offload_requested_ = false;
  bool is_overload_shedding_ = true;
  Topology initial_topology_;
  std::optional<FilterProgram> program_;
  std::optional<XdpSocket> interface_lock_;  // on queue 0, where Linux allows one socket
  std::deque<XdpWorker> workers_;
  std::optional<QueueTable> queues_;
  std::optional<LinkMonitor> monitor_;
};

}  // namespace

std::unique_ptr<FilterTransport> make_xdp_transport() { return std::make_unique<XdpTransport>(); }

}  // namespace syntick
