#include "filter/command.hpp"
#include "filter/loss_detector.hpp"
#include "filter/transport.hpp"
#include "filter/tunnel_worker.hpp"
#include "keyring/watcher.hpp"
#include "tunnel/tunnel_listener.hpp"

namespace syntick {
namespace {

class TunnelTransport final : public FilterTransport {
 public:
  void declare_options(OptionSet& options, const NodeConfig& /*config*/) override {
    listener_.declare_options(options);
  }
  std::string get_selecting_flag() const override { return "--tunnel-listen"; }
  bool is_selected() const override { return listener_.is_configured(); }

  void add_workers(Node& node, const NodeConfig& config, std::deque<Filter>& filters) override {
    listener_.open_ports(node, config.worker_count);
    Node::drop_capabilities({});  // the receive buffers have their size now
    node.set_probe_log(probe_log_);
    backlogs_.emplace(listener_.get_sockets());
    for (uint32_t index = 0; index < config.worker_count; ++index) {
      listener_.get_port(index).prefault_memory();
      filters[index].set_probe_log(&probe_log_);
      node.add_worker("filter-" + std::to_string(index), [&, index](WorkerContext& context) {
        TunnelWorker{index, listener_.get_port(index), filters[index], *backlogs_,
                     node.get_keyring_watcher().make_reader()}
            .run(context);
      });
    }
    node.add_worker("send-monitor", [this](WorkerContext& context) { monitor_sends(context); });
    node.add_readiness_check([this]() -> std::optional<std::string> {
      if (!are_sends_failing_) return std::nullopt;
      return "the kernel refuses to send the tunnel's datagrams; check the route to the router, the MTU and "
             "the firewall";
    });
  }

 private:
  void monitor_sends(WorkerContext& context) {
    LossDetector detector;
    while (context.continue_running()) {
      const uint64_t error_count = listener_.get_total(&TunnelCounters::send_errors);
      const uint64_t count = error_count + listener_.get_total(&TunnelCounters::datagrams_sent);
      detector.add_sample(get_monotonic_ms(), {.returned_before = count,
                                               .returned_after = count,
                                               .transmitted = {},
                                               .transmit_failures = error_count});
      are_sends_failing_ = detector.get_loss().has_value();
      context.wait_for_input(std::span<const int>(),
                             LossDetector::kSampleIntervalMs * kNanosecondsPerMillisecond);
    }
  }

  std::atomic<bool> are_sends_failing_{false};
  TunnelListener listener_;
  ProbeLog probe_log_{};
  std::optional<BacklogSignals> backlogs_;
};

}  // namespace

std::unique_ptr<FilterTransport> make_tunnel_transport() { return std::make_unique<TunnelTransport>(); }

}  // namespace syntick
