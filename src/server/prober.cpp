#include "server/prober.hpp"

#include <algorithm>

#include "packet/write.hpp"

namespace syntick::kernel {
namespace {

// More than the admission core can start probing while one connection still needs probes.
constexpr size_t kConnectionCapacity = 4096;

}  // namespace

Prober::Prober(uint32_t interface_index) : sender_(interface_index), connections_(kConnectionCapacity) {}

void Prober::add_connection(const Flow& flow, const EthernetHeader& header, const SocketSnapshot& socket) {
  const auto known = std::ranges::find(connections_, flow, &Connection::flow);
  Connection& entry =
      known != connections_.end() ? *known : connections_[next_index_++ % kConnectionCapacity];
  entry = {flow, header, socket};
}

void Prober::send_probe(const Flow& flow) {
  const auto connection = std::ranges::find(connections_, flow, &Connection::flow);
  if (connection == connections_.end()) return;
  const SocketSnapshot& socket = connection->socket;
  // The peer takes no window update from a sequence number that it has already acknowledged.
  Segment probe{.flow = flow.get_reverse(),
                .sequence = socket.send_unacknowledged - 1,
                .acknowledgement = socket.receive_next,
                .flags = kAck};
  probe.options.has_timestamps = socket.has_timestamps;
  probe.options.timestamp_value = socket.timestamp_value;
  probe.options.timestamp_echo = socket.timestamp_echo;
  uint8_t packet[kMaxHeadersSize];
  sender_.add_reply(connection->header, {packet, write_segment(probe, nullptr, packet)});
  sender_.flush();
}

}  // namespace syntick::kernel
