#include "tunnel/tunnel_listener.hpp"

#include <fmt/core.h>

#include "base/errors.hpp"

namespace syntick {

Option& TunnelListener::declare_options(OptionSet& options) {
  Option& listen = options.add_endpoint("tunnel-listen", "UDP address of the tunnel", listen_);
  options
      .add_option("tunnel-peer", "PREFIX",
                  "Address or prefix of routers to serve; without any, only loopback is served",
                  [this](const std::string& text) { options_.peers.push_back(parse_prefix(text)); })
      .set_repeatable();
  options.add_integer("datagrams-per-send", "Most datagrams in one segmented send; 1 turns UDP_SEGMENT off",
                      options_.datagrams_per_send, 1, kMaxDatagramsPerSend);
  options.add_validator([this] {
    if (listen_ && options_.peers.empty() && !is_loopback(listen_->address) &&
        !is_unspecified(listen_->address)) {
      throw InputError(
          fmt::format("no router could use the tunnel at {}: name the routers with --tunnel-peer",
                      format_endpoint(*listen_)));
    }
  });
  return listen;
}

void TunnelListener::open_ports(Node& node, uint32_t worker_count) {
  sockets_ = UdpSocket::bind_shared(listen_.value(), worker_count);
  for (const UdpSocket& socket : sockets_) ports_.emplace_back(socket, options_);
  node.add_listening_endpoint("tunnel", sockets_.front().get_local_endpoint());
  add_metrics(node.get_metrics());
}

uint64_t TunnelListener::get_total(Counter TunnelCounters::* counter) const {
  uint64_t total = 0;
  for (const TunnelPort& port : ports_) total += (port.get_counters().*counter).get();
  return total;
}

void TunnelListener::add_metrics(MetricRegistry& metrics) const {
  const auto add_total = [&](const char* name, const char* help, Counter TunnelCounters::* counter) {
    metrics.add_counter(name, help, [this, counter] { return get_total(counter); });
  };
  add_total("tunnel_datagrams_received", "Datagrams from allowed peers.",
            &TunnelCounters::datagrams_received);
  add_total("tunnel_datagrams_refused", "Datagrams from peers that are not allowed.",
            &TunnelCounters::datagrams_refused);
  add_total("tunnel_datagrams_sent", "Datagrams sent.", &TunnelCounters::datagrams_sent);
  add_total("tunnel_sends", "Sends, each of one or more datagrams.", &TunnelCounters::sends);
  add_total("tunnel_send_errors", "Datagrams that the kernel refused to send.", &TunnelCounters::send_errors);
}

}  // namespace syntick
