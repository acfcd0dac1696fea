// What the frame flood shares with the XDP program that checks its replies. Also compiled to BPF.
#pragma once

#include "packet/segment.hpp"

namespace syntick::lab {

enum class ReplyKind : uint32_t { kSynAck, kReset, kReturned, kWrong };
inline constexpr uint32_t kReplyKindCount = 4;
inline constexpr const char* kReplyKindNames[kReplyKindCount] = {"syn_ack", "reset", "returned", "wrong"};

// The start of a SYN-ACK's IP packet, for cookie validation in user space.
struct ReplySample {
  uint32_t words[(kIpv6HeaderSize + kTcpHeaderSize + kMaxTcpOptionsSize) / 4];
};

// The sequence number of a forged SYN, which lets a reply be checked without state.
SYNTICK_INLINE uint32_t derive_sequence(const Flow& flow) {
  constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  uint64_t hash = uint64_t{flow.source_port} << 16 | flow.destination_port;
  for (int index = 0; index < 4; ++index)
    hash = (hash ^ flow.source.words[index] ^ uint64_t{flow.destination.words[index]} << 32) * kMultiplier;
  return static_cast<uint32_t>(hash >> 32);
}

}  // namespace syntick::lab
