// Recognizes the SYN-ACKs among the packets that nodes send.
#pragma once

#include "model/address_shard.hpp"

namespace syntick::lab {

inline bool is_syn_ack(uint8_t flags) { return (flags & (kSyn | kAck | kRst | kFin)) == (kSyn | kAck); }

// Replies have no IP options or extension headers, so this reads at a fixed offset.
inline bool is_syn_ack_reply(PacketView packet) {
  return is_syn_ack(packet.data[kIpv4HeaderSize + 13 + count_extra_ipv6_bytes(packet)]);
}

}  // namespace syntick::lab
