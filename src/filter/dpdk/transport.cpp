#include <linux/if_tun.h>

#include <deque>
#include <optional>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "base/errors.hpp"
#include "base/services.hpp"
#include "base/tun_device.hpp"
#include "filter/command.hpp"
#include "filter/dpdk/options.hpp"
#include "filter/dpdk/requirements.hpp"
#include "filter/dpdk/tap_monitor.hpp"
#include "filter/dpdk/worker.hpp"
#include "filter/probe_relay.hpp"
#include "keyring/watcher.hpp"

namespace syntick {
namespace {

class DpdkTransport final : public FilterTransport {
 public:
  void declare_options(OptionSet& options, const NodeConfig& config) override {
    options_.declare_options(options, config);
  }
  std::string get_selecting_flag() const override { return "--dpdk-port"; }
  bool is_selected() const override { return !options_.eal.device.text.empty(); }

  ServiceSet set_services(const ServiceSet& services) override {
    // The router may still send the sessions of a removed address here, and the host would drop them.
    returned_services_ = retain_addresses(services, returned_services_);
    if (relay_) relay_->set_services(services);
    return returned_services_;
  }

  void check_host(const NodeConfig& config, HostCheck& check) override {
    check.add_problems(find_host_problems(config));
    if (const auto problem = find_mss_problem(check.read_keyring_mss(config.keyring).value_or(0)))
      check.add_problems({*problem});
    check.omissions.emplace_back("the port's driver and link, because opening the port would reset it");
  }

  void add_workers(Node& node, const NodeConfig& config, std::deque<Filter>& filters) override {
    if (const std::vector<std::string> problems = find_host_problems(config); !problems.empty())
      throw InputError(fmt::format("{}", fmt::join(problems, "; ")));
    // First, because the EAL starts threads. mlx5 needs these for each new flow rule, too.
    Node::drop_capabilities({CAP_IPC_LOCK, CAP_NET_ADMIN, CAP_NET_RAW});
    // Before the port, so that a second process does not reset the first one's.
    FileDescriptor tap = options_.interface_name.empty() ? FileDescriptor() : open_tap_device();
    initialize_eal(options_.eal, get_pool_sizes(config));
    port_.emplace(options_.eal.device.get_name(), make_port_config(config));
    if (tap.is_open()) add_host_workers(node, config, std::move(tap));
    add_filter_workers(node, filters);
    returned_services_ = config.services;

    node.set_probe_log(probe_log_);
    node.add_readiness_check([this]() -> std::optional<std::string> {
      if (port_->is_link_up()) return std::nullopt;
      return fmt::format("the link of {} is down; check its cable and the router's port",
                         options_.eal.device.get_name());
    });
    node.add_readiness_check([this, reader = node.get_keyring_watcher().make_reader()]() mutable {
      const LiveKeys& keys = reader.get_live_keys(get_unix_time_ms());
      return find_mss_problem(keys.count == 0 ? 0 : keys.keys[0].server.mss);
    });
    node.add_status_section("dpdk", [this] { return describe_transport(); });
    add_metric(node, "received_frames", "Frames taken from the port.", &DpdkCounters::received_frames);
    add_metric(node, "batches", "Batches of received frames.", &DpdkCounters::batches);
    add_metric(node, "stolen_frames", "Frames that a worker took from another's ring.",
               &DpdkCounters::stolen_frames);
    add_metric(node, "transmit_drops", "Frames lost to a full transmit ring.", &DpdkCounters::transmit_drops);
    add_metric(node, "host_frames", "Frames passed to the host's kernel.", &DpdkCounters::host_frames);
    add_metric(node, "host_drops", "Frames for the host that were dropped.", &DpdkCounters::host_drops);
  }

  uint64_t count_own_overflows() const override { return port_->count_missed_frames(); }

 private:
  PortConfig make_port_config(const NodeConfig& config) const {
    PortConfig port_config = options_.port;
    port_config.layout.worker_count = config.worker_count;
    port_config.held_frame_count = DpdkWorker::kMaxHeldFrameCount;
    return port_config;
  }

  PoolConfig get_host_pool_config() const {
    return HostLink::get_pool_config(options_.port.ring_size, options_.port.mtu);
  }

  uint64_t get_pool_sizes(const NodeConfig& config) const {
    return make_port_config(config).get_memory_size() + get_pool_size(get_host_pool_config());
  }

  uint32_t get_max_mss() const { return options_.port.mtu - kIpv4HeaderSize - kTcpHeaderSize; }

  std::vector<std::string> find_host_problems(const NodeConfig& config) const {
    std::vector<std::string> problems;
    const auto add_problem = [&](const std::optional<std::string>& problem) {
      if (problem) problems.push_back(*problem);
    };
    if (!options_.eal.device.is_virtual())
      add_problem(find_card_problem(options_.eal.device.get_name(), "/"));
    if (options_.eal.needs_hugepages())
      add_problem(find_hugepage_problem(kBaseMemorySize + get_pool_sizes(config), "/"));
    if (!options_.interface_name.empty()) add_problem(find_tap_problem(options_.interface_name));
    add_problem(find_cpu_problem(options_.cpus));
    return problems;
  }

  std::optional<std::string> find_mss_problem(uint32_t mss) const {
    if (mss <= get_max_mss()) return std::nullopt;
    return fmt::format(
        "the keyring announces MSS {}, but mtu allows at most {}; raise mtu, or rotate to a lower --mss", mss,
        get_max_mss());
  }

  FileDescriptor open_tap_device() try {
    return create_tun_device(options_.interface_name, IFF_TAP, true);
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::device_or_resource_busy) throw;
    throw std::runtime_error(
        fmt::format("another filter is running on {}; stop the process first", options_.interface_name));
  }

  void add_host_workers(Node& node, const NodeConfig& config, FileDescriptor tap) {
    host_link_.emplace(std::move(tap), get_host_pool_config());
    tap_monitor_.emplace(find_interface(options_.interface_name), *port_);
    relay_.emplace(config.services, probe_log_);
    node.add_worker("host-link", [this](WorkerContext& context) { host_link_->run_loop(context); });
    node.add_worker("tap-monitor", [this](WorkerContext& context) { tap_monitor_->run_loop(context); });
    node.add_readiness_check([this] { return tap_monitor_->get_report().problem; });
    node.add_status_section("max_mss", [this] { return get_max_mss(); });
    node.add_admin_page("/relay", [this](const HttpRequest& request) {
      return relay_->handle_request(request, tap_monitor_->get_report().links);
    });
  }

  void add_filter_workers(Node& node, std::deque<Filter>& filters) {
    for (size_t index = 0; index < filters.size(); ++index) {
      filters[index].set_probe_log(&probe_log_);
      DpdkWorker& worker =
          workers_.emplace_back(index, *port_, filters[index], node.get_keyring_watcher().make_reader(),
                                host_link_ ? &*host_link_ : nullptr);
      const int cpu = options_.cpus.empty() ? -1 : options_.cpus[index];
      node.add_worker("filter-" + std::to_string(index), [&worker, cpu](WorkerContext& context) {
        register_eal_thread(cpu);
        worker.run_loop(context);
      });
    }
  }

  nlohmann::json describe_transport() {
    const FlowRules* rules = port_->get_flow_rules();
    const auto list_rules = [&](bool is_accepted) {
      return rules != nullptr ? rules->list_rules(is_accepted) : std::vector<std::string>();
    };
    const char* steering = rules != nullptr ? "flow_rules" : "peer";
    return {{"port", options_.eal.device.get_name()},
            {"driver", port_->get_driver_name()},
            {"interface", options_.interface_name},
            {"queue_count", port_->get_layout().get_queue_count()},
            {"steering", port_->get_layout().is_steered ? steering : "none"},
            {"flow_rules", list_rules(true)},
            {"refused_flow_rules", list_rules(false)}};
  }

  void add_metric(Node& node, std::string name, std::string help, Counter DpdkCounters::* counter) const {
    node.get_metrics().add_counter(std::move(name), std::move(help), [this, counter] {
      uint64_t sum = 0;
      for (const DpdkWorker& worker : workers_) sum += (worker.get_counters().*counter).get();
      return sum;
    });
  }

  DpdkOptions options_;
  ServiceSet returned_services_{};
  ProbeLog probe_log_{};
  std::optional<DpdkPort> port_;
  std::optional<HostLink> host_link_;
  std::optional<TapMonitor> tap_monitor_;
  std::optional<ProbeRelay> relay_;
  std::deque<DpdkWorker> workers_;
};

}  // namespace

std::unique_ptr<FilterTransport> make_dpdk_transport() { return std::make_unique<DpdkTransport>(); }

}  // namespace syntick
