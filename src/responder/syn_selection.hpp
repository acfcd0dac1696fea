// FilterState::admit_syn() for a whole batch.
#pragma once

#include <utility>

#include "responder/filter_state.hpp"
#include "responder/packet_mask.hpp"
#include "responder/responder.hpp"

namespace syntick {

// The flow, without its destination address, and the sequence number of a SYN with a minimal IP header.
SYNTICK_INLINE std::pair<Flow, uint32_t> load_plain_syn(const uint8_t* packet) {
  const bool is_ipv4 = packet[0] >> 4 == 4;
  const uint8_t* tcp = packet + (is_ipv4 ? kIpv4HeaderSize : kIpv6HeaderSize);
  const Address source = is_ipv4 ? Address::load_ipv4(packet + 12) : Address::load_ipv6(packet + 8);
  return {{source, {}, load_be16(tcp), load_be16(tcp + 2)}, load_be32(tcp + 4)};
}

// Like Responder::process_batch(), but first sheds the SYNs that `state` does not admit. Their checksums and
// options are not read, so that a shed SYN costs little. `keys` must not be empty.
// SYNs in `refused`, which may be null, are shed without using the budget.
void process_selected_packets(const Responder& responder, std::span<const PacketView> packets,
                              const PacketMask* refused, const LiveKeys& keys, FilterState& state,
                              QueueShedState& queue, uint64_t now_ns, BatchResult& result);

}  // namespace syntick
