#include <linux/if_tun.h>
#include <net/if_arp.h>
#include <sys/ioctl.h>

#include <deque>
#include <optional>

#include "base/errors.hpp"
#include "base/interface.hpp"
#include "base/tun_device.hpp"
#include "filter/command.hpp"
#include "filter/dpdk/options.hpp"
#include "filter/dpdk/worker.hpp"
#include "keyring/watcher.hpp"

namespace syntick {
namespace {

class DpdkTransport final : public FilterTransport {
 public:
  void declare_options(OptionSet& options) override { options_.declare_options(options); }
  std::string get_selecting_flag() const override { return "--dpdk-port"; }
  bool is_selected() const override { return !options_.eal.device.text.empty(); }

  void add_workers(Node& node, const NodeConfig& config, std::deque<Filter>& filters) override {
    if (!options_.cpus.empty() && options_.cpus.size() != config.worker_count)
      throw InputError("cpus must list one CPU for each worker");
    PortConfig port_config = options_.port;
    port_config.layout.worker_count = config.worker_count;
    port_config.held_frame_count = DpdkWorker::kMaxHeldFrameCount;
    const PoolConfig host_pool = HostLink::get_pool_config(port_config.ring_size, port_config.mtu);
    initialize_eal(options_.eal, port_config.get_memory_size() + get_pool_size(host_pool));
    port_.emplace(options_.eal.device.get_name(), port_config);
    if (!options_.interface_name.empty()) {
      std::string& name = options_.interface_name;
      host_link_.emplace(create_tun_device(name, IFF_TAP, true), host_pool);
      ifreq request{};
      request.ifr_hwaddr.sa_family = ARPHRD_ETHER;
      store_mac_address(reinterpret_cast<uint8_t*>(request.ifr_hwaddr.sa_data), port_->get_mac_address());
      control_interface(name, SIOCSIFHWADDR, request);
      request = control_interface(name, SIOCGIFFLAGS);
      request.ifr_flags |= IFF_UP;
      control_interface(name, SIOCSIFFLAGS, request);
      node.add_worker("host-link", [this](WorkerContext& context) { host_link_->run_loop(context); });
    }

    node.set_probe_log(probe_log_);
    for (uint32_t index = 0; index < config.worker_count; ++index) {
      filters[index].set_probe_log(&probe_log_);
      DpdkWorker& worker =
          workers_.emplace_back(index, *port_, filters[index], node.get_keyring_watcher().make_reader(),
                                host_link_ ? &*host_link_ : nullptr);
      node.add_worker(
          "filter-" + std::to_string(index),
          [&worker, cpu = options_.cpus.empty() ? -1 : options_.cpus[index]](WorkerContext& context) {
            register_eal_thread(cpu);
            worker.run_loop(context);
          });
    }
    node.add_readiness_check([this]() -> std::optional<std::string> {
      if (port_->is_link_up()) return std::nullopt;
      return "the link of " + options_.eal.device.get_name() + " is down";
    });
    add_metric(node, "received_frames", "Frames taken from the port.", &DpdkCounters::received_frames);
    add_metric(node, "batches", "Batches of received frames.", &DpdkCounters::batches);
    add_metric(node, "transmit_drops", "Frames lost to a full transmit ring.", &DpdkCounters::transmit_drops);
    add_metric(node, "host_frames", "Frames passed to the host's kernel.", &DpdkCounters::host_frames);
    add_metric(node, "host_drops", "Frames for the host that were dropped.", &DpdkCounters::host_drops);
  }

  uint64_t count_own_overflows() const override { return port_->count_missed_frames(); }

 private:
  void add_metric(Node& node, std::string name, std::string help, Counter DpdkCounters::* counter) const {
    node.get_metrics().add_counter(std::move(name), std::move(help), [this, counter] {
      uint64_t sum = 0;
      for (const DpdkWorker& worker : workers_) sum += (worker.get_counters().*counter).get();
      return sum;
    });
  }

  DpdkOptions options_;
  std::optional<DpdkPort> port_;
  std::optional<HostLink> host_link_;
  ProbeLog probe_log_{};
  std::deque<DpdkWorker> workers_;
};

}  // namespace

std::unique_ptr<FilterTransport> make_dpdk_transport() { return std::make_unique<DpdkTransport>(); }

}  // namespace syntick
