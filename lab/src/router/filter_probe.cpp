#include "router/filter_probe.hpp"

#include <sys/socket.h>

#include <algorithm>
#include <array>

#include "base/endpoint.hpp"
#include "base/system_call.hpp"

namespace syntick::lab {
namespace {

// A longer gap between checks means that the router stalled, which says nothing about the filter.
constexpr int64_t kMaxCountedGapNs = 5 * kProbeIntervalNs;

}  // namespace

FilterProbe::FilterProbe(const Address& local_address, const Endpoint& filter, int64_t timeout_ns)
    : timeout_ns_(timeout_ns) {
  const SocketAddress local({local_address, 0});
  const SocketAddress remote(filter);
  socket_ = FileDescriptor(
      check_system_call(socket(local.get_family(), SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                        "cannot create a probe socket"));
  check_system_call(bind(socket_.get(), local.get(), local.get_size()), "cannot bind a probe socket to {}",
                    format_address(local_address));
  check_system_call(connect(socket_.get(), remote.get(), remote.get_size()), "cannot probe the filter at {}",
                    format_endpoint(filter));
}

FilterHealth FilterProbe::check_health(int64_t monotonic_ns, bool has_forwarded, bool is_partitioned) {
  bool has_answered = false;
  std::array<uint8_t, kProbePacket.size()> answer{};
  while (recv(socket_.get(), answer.data(), answer.size(), 0) >= 0) has_answered = true;
  if (!is_partitioned) {
    if (errno == ECONNREFUSED) return FilterHealth::kPortClosed;
    if (send(socket_.get(), kProbePacket.data(), kProbePacket.size(), 0) < 0 && errno == ECONNREFUSED)
      return FilterHealth::kPortClosed;
  }
  const int64_t gap_ns =
      std::min(monotonic_ns - std::exchange(last_check_ns_, monotonic_ns), kMaxCountedGapNs);
  silence_ns_ = has_answered || has_forwarded ? 0 : silence_ns_ + gap_ns;
  return silence_ns_ > timeout_ns_ ? FilterHealth::kSilent : FilterHealth::kAlive;
}

}  // namespace syntick::lab
