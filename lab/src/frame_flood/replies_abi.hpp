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

}  // namespace syntick::lab
