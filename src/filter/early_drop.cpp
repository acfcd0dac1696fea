#include "filter/early_drop.hpp"

#include <linux/filter.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

#include "packet/segment.hpp"
#include "tunnel/framing.hpp"

namespace syntick {
namespace {

// As a share of the time of an answer. It is at the low end, so that a long queue drains quickly. The error
// vanishes as the share of shed SYNs falls.
constexpr double kShedCost = 0.2;
// Of the capacity. Above 1, the queue stands, and the worker sheds far more than the excess.
constexpr double kTargetLoad = 0.92;
// Above this share the worker's own shedding is enough, and it spares proven sources.
constexpr double kMaxPassShare = 0.5;
constexpr double kMinPassShare = 1.0 / 256;
// Each change compiles a program, which takes 2 ms.
constexpr double kMinChangeFactor = 1.08;
constexpr double kDecay = 0.5;
// A message with more packets passes.
constexpr size_t kMaxInspectedPacketCount = kMaxDatagramsPerSend;

constexpr uint32_t kUdpHeaderSize = 8;
constexpr uint32_t kFlagsOffset = 13;
constexpr uint32_t kSessionFlags = kAck | kRst | kFin;
constexpr sock_filter kPassMessage = BPF_STMT(BPF_RET | BPF_K, UINT32_MAX);

// Passes the message if the packet at offset X may be a session's or a health check, and moves X to its end.
// A load beyond the message's end makes the kernel drop it. The program cannot read a segmented send's
// datagram size, so after padding it assumes that of our own senders.
constexpr auto make_packet_check(uint32_t packet_index) {
  return std::to_array<sock_filter>({
      BPF_STMT(BPF_LD | BPF_B | BPF_IND, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, 0, 0, 2),
      BPF_STMT(BPF_LDX | BPF_IMM, kUdpHeaderSize + packet_index * kSmallPacketSize),
      BPF_STMT(BPF_LD | BPF_B | BPF_IND, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, 0x45, 8, 0),
      BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, 0x20, 0, 11),  // IPv6, or else IPv4 with options
      BPF_STMT(BPF_LD | BPF_B | BPF_IND, 6),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, kProtocolTcp, 0, 9),
      BPF_STMT(BPF_LD | BPF_B | BPF_IND, kIpv6HeaderSize + kFlagsOffset),
      BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, kSessionFlags, 7, 0),
      BPF_STMT(BPF_LD | BPF_H | BPF_IND, 4),
      BPF_STMT(BPF_ALU | BPF_ADD | BPF_K, kIpv6HeaderSize),
      BPF_JUMP(BPF_JMP | BPF_JA, 6, 0, 0),
      BPF_STMT(BPF_LD | BPF_B | BPF_IND, 9),  // IPv4
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, kProtocolTcp, 0, 2),
      BPF_STMT(BPF_LD | BPF_B | BPF_IND, kIpv4HeaderSize + kFlagsOffset),
      BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, kSessionFlags, 0, 1),
      kPassMessage,
      BPF_STMT(BPF_LD | BPF_H | BPF_IND, 2),
      BPF_STMT(BPF_ALU | BPF_ADD | BPF_X, 0),
      BPF_STMT(BPF_MISC | BPF_TAX, 0),
  });
}

}  // namespace

bool EarlyDropController::update(const WorkerLoad& load) {
  const auto received_count = static_cast<double>(load.received_message_count);
  const double offered_count = received_count + static_cast<double>(load.dropped_message_count);
  const double shed_share =
      static_cast<double>(load.shed_count) / static_cast<double>(std::max<uint64_t>(load.packet_count, 1));
  busy_ns_ = kDecay * busy_ns_ + static_cast<double>(load.busy_ns);
  answer_count_ = kDecay * answer_count_ + received_count * (1 - shed_share * (1 - kShedCost));
  // One interval may have been a pause of the worker.
  const bool is_overflowing = received_count < 0.95 * offered_count;
  if (!(std::exchange(has_overflowed_, is_overflowing) && is_overflowing) && !is_dropping()) return false;

  const double answer_ns = busy_ns_ / std::max(answer_count_, 1.0);
  const double offered_load = offered_count * answer_ns / static_cast<double>(load.duration_ns);
  const double share =
      offered_load * kMaxPassShare <= kTargetLoad ? 1 : std::max(kTargetLoad / offered_load, kMinPassShare);
  if (share < pass_share_ * kMinChangeFactor && pass_share_ < share * kMinChangeFactor) return false;
  pass_share_ = share;
  return true;
}

void set_early_drop(const UdpSocket& socket, double pass_share) {
  const int descriptor = socket.get_descriptor();
  // net.core.optmem_max has room for only one program.
  const int unused = 0;
  setsockopt(descriptor, SOL_SOCKET, SO_DETACH_FILTER, &unused, sizeof(unused));
  if (pass_share >= 1) return;
  const std::array<sock_filter, 4> draw = {{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, static_cast<uint32_t>(SKF_AD_OFF + SKF_AD_RANDOM)),
      BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, static_cast<uint32_t>(std::ldexp(pass_share, 32)), 1, 0),
      kPassMessage,
      BPF_STMT(BPF_LDX | BPF_IMM, kUdpHeaderSize),
  }};
  std::array<sock_filter, draw.size() + kMaxInspectedPacketCount * make_packet_check(0).size() + 2>
      instructions{};
  // Older kernels' default optmem_max is too small for the whole program.
  for (size_t packet_count = kMaxInspectedPacketCount; packet_count != 0; packet_count /= 2) {
    auto* end = std::ranges::copy(draw, instructions.data()).out;
    for (uint32_t index = 0; index < packet_count; ++index)
      end = std::ranges::copy(make_packet_check(index), end).out;
    *end++ = make_packet_check(0).front();
    *end++ = kPassMessage;
    const sock_fprog program{static_cast<uint16_t>(end - instructions.data()), instructions.data()};
    if (setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof(program)) == 0) return;
  }
}

}  // namespace syntick
