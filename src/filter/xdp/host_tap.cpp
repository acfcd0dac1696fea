#include "filter/xdp/host_tap.hpp"

#include <arpa/inet.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/clock.hpp"
#include "base/system_call.hpp"
#include "packet/ethernet.hpp"
#include "packet/segment.hpp"

namespace syntick {
namespace {

constexpr uint64_t kMaxSampledFrames = 1024;
// A switch floods a failed filter's frames until BFD expires. Frames for another MAC address that go on for
// longer mean that the router has a wrong one for this filter.
constexpr int64_t kMinForeignDurationMs = 600;
constexpr int64_t kMaxForeignGapMs = 2000;

bool has_service_address(const uint8_t* frame, const uint8_t* end, const ServiceSet& services) {
  const uint32_t ip_offset = find_ip_header(frame, end);
  if (ip_offset == 0) return false;
  const uint8_t* packet = frame + ip_offset;
  const bool is_ipv4 = packet[0] >> 4 == 4;
  if (end - packet < (is_ipv4 ? kIpv4HeaderSize : kIpv6HeaderSize)) return false;
  return services.contains_address(is_ipv4 ? Address::load_ipv4(packet + 16)
                                           : Address::load_ipv6(packet + 24));
}

}  // namespace

HostTap::HostTap(const Interface& interface)
    : socket_(check_system_call(socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC | SOCK_NONBLOCK, 0),
                                "cannot open a packet socket")) {
  const int is_enabled = 1;
  check_system_call(
      setsockopt(socket_.get(), SOL_PACKET, PACKET_IGNORE_OUTGOING, &is_enabled, sizeof(is_enabled)),
      "cannot set PACKET_IGNORE_OUTGOING");
  sockaddr_ll address{};
  address.sll_family = AF_PACKET;
  address.sll_protocol = htons(ETH_P_ALL);
  address.sll_ifindex = static_cast<int>(interface.index);
  check_system_call(bind(socket_.get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)),
                    "cannot bind a packet socket to {}", interface.name);
}

uint64_t HostTap::count_service_frames(const ServiceSet& services) {
  std::array<uint8_t, kMaxLinkHeaderSize + kIpv6HeaderSize> frame{};
  uint64_t sampled_count = 0;
  uint64_t match_count = 0;
  uint64_t foreign_count = 0;
  for (; sampled_count < kMaxSampledFrames; ++sampled_count) {
    sockaddr_ll source{};
    socklen_t source_size = sizeof(source);
    const ssize_t size = recvfrom(socket_.get(), frame.data(), frame.size(), 0,
                                  reinterpret_cast<sockaddr*>(&source), &source_size);
    if (size < 0 && errno == ENETDOWN) continue;  // reported once, ahead of the queued frames
    if (size < 0) break;
    if (has_service_address(frame.data(), frame.data() + size, services))
      ++(source.sll_pkttype == PACKET_HOST ? match_count : foreign_count);
  }
  if (foreign_count > 0) {
    const int64_t now_ms = get_monotonic_ms();
    if (now_ms - std::exchange(last_foreign_ms_, now_ms) > kMaxForeignGapMs) first_foreign_ms_ = now_ms;
    if (now_ms - first_foreign_ms_ >= kMinForeignDurationMs) match_count += foreign_count;
  }
  tpacket_stats statistics{};  // since the previous call
  socklen_t size = sizeof(statistics);
  getsockopt(socket_.get(), SOL_PACKET, PACKET_STATISTICS, &statistics, &size);
  service_frame_count_ +=
      match_count + match_count * statistics.tp_drops / std::max<uint64_t>(sampled_count, 1);
  return service_frame_count_;
}

}  // namespace syntick
