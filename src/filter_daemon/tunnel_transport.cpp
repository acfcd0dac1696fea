#include "filter_daemon/transport.hpp"
#include "io/tunnel_filter.hpp"
#include "keyring/watcher.hpp"
#include "tunnel_node/tunnel_listener.hpp"

namespace syntick {
namespace {

void run_worker(WorkerContext& context, TunnelPort& port, Filter& filter, KeyReader keys) {
  while (context.continue_running()) {
    if (port.receive_datagrams()) {
      filter_received_packets(port, filter, keys.get_live_keys(get_unix_time_ms()), get_monotonic_ns());
    } else {
      context.wait_for_input(port.get_descriptor());
    }
  }
}

class TunnelTransport final : public FilterTransport {
 public:
  void declare_options(OptionSet& options) override { listener_.declare_options(options); }
  std::string get_selecting_flag() const override { return "--tunnel-listen"; }
  bool is_selected() const override { return listener_.is_configured(); }

  void add_workers(Node& node, const NodeConfig& config, std::deque<Filter>& filters) override {
    listener_.open_ports(node, config.worker_count);
    for (uint32_t index = 0; index < config.worker_count; ++index) {
      node.add_worker("filter-" + std::to_string(index), [&, index](WorkerContext& context) {
        run_worker(context, listener_.get_port(index), filters[index],
                   node.get_keyring_watcher().make_reader());
      });
    }
  }

 private:
  TunnelListener listener_;
};

}  // namespace

std::unique_ptr<FilterTransport> make_tunnel_transport() { return std::make_unique<TunnelTransport>(); }

}  // namespace syntick
