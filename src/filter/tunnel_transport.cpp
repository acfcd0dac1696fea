#include "filter/transport.hpp"
#include "filter/tunnel_worker.hpp"
#include "keyring/watcher.hpp"
#include "tunnel/tunnel_listener.hpp"

namespace syntick {
namespace {

class TunnelTransport final : public FilterTransport {
 public:
  void declare_options(OptionSet& options) override { listener_.declare_options(options); }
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
  }

 private:
  TunnelListener listener_;
  ProbeLog probe_log_{};
  std::optional<BacklogSignals> backlogs_;
};

}  // namespace

std::unique_ptr<FilterTransport> make_tunnel_transport() { return std::make_unique<TunnelTransport>(); }

}  // namespace syntick
