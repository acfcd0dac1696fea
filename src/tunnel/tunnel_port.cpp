#include "tunnel/tunnel_port.hpp"

#include <algorithm>

namespace syntick {

TunnelPort::TunnelPort(const UdpSocket& socket, const TunnelOptions& options)
    : descriptor_(socket.get_descriptor()),
      allowed_prefixes_(options.peers),
      reader_(socket),
      writer_(socket, kMaxPeers, options.datagrams_per_send) {
  peers_.reserve(kMaxPeers);
}

const TunnelBatch* TunnelPort::read_batch() {
  while (const TunnelBatch* batch = reader_.read_batch()) {
    if (is_allowed(batch->peer.address)) {
      counters_.datagrams_received.add(batch->datagram_count);
      adopt_format(*batch);
      return batch;
    }
    counters_.datagrams_refused.add(batch->datagram_count);
  }
  return nullptr;
}

void TunnelPort::flush_packets() {
  writer_.flush_packets();
  counters_.datagrams_sent.set(writer_.get_datagram_count());
  counters_.sends.set(writer_.get_send_count());
  counters_.send_errors.set(writer_.get_error_count());
}

bool TunnelPort::is_allowed(const Address& address) const {
  if (allowed_prefixes_.empty()) return is_loopback(address);
  return std::ranges::any_of(allowed_prefixes_,
                             [&](const Prefix& prefix) { return prefix.contains(address); });
}

// A bundling peer gets full bundles, as large as its own: those are known to fit the path.
void TunnelPort::adopt_format(const TunnelBatch& batch) {
  DatagramFormat format;
  if (batch.format.packets_per_datagram > 1) {
    format = {kMaxUdpPayloadSize, std::max(batch.format.bundle_size, kMinBundleSize)};
  }
  const uint32_t index = find_destination(batch.peer);
  DatagramFormat& current = peers_[index].format;
  if (format == current) return;
  // A change sends the queued packets, which is worth it only for larger bundles.
  const bool is_larger = format.packets_per_datagram > current.packets_per_datagram ||
                         (format.packets_per_datagram > 1 && format.bundle_size > current.bundle_size);
  if (writer_.has_queued_packets(index) && !is_larger) return;
  current = format;
  writer_.set_destination(index, batch.peer, format);
}

uint32_t TunnelPort::find_destination(const Endpoint& peer) {
  if (last_index_ < peers_.size() && peers_[last_index_].endpoint == peer) return last_index_;
  last_index_ = static_cast<uint32_t>(std::ranges::find(peers_, peer, &Peer::endpoint) - peers_.begin());
  if (last_index_ < peers_.size()) return last_index_;

  if (peers_.size() < kMaxPeers) {
    peers_.emplace_back();
  } else {
    last_index_ = eviction_index_++ % kMaxPeers;
  }
  peers_[last_index_] = {peer, {}};
  writer_.set_destination(last_index_, peer);
  return last_index_;
}

}  // namespace syntick
