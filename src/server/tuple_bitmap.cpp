#include "server/tuple_bitmap.hpp"

#include <linux/inet_diag.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <utility>

#include "base/clock.hpp"
#include "base/netlink.hpp"

namespace syntick::server {
namespace {

constexpr uint32_t kMinNewTupleCount = TupleBitmap::kBitCount / 32;
constexpr int64_t kRebuildPauseFactor = 50;  // so rebuilding takes at most 2% of a core

}  // namespace

TupleBitmapBuilder::TupleBitmapBuilder(FloodState& floods) : floods_(floods) {
  std::ranges::fill(floods_.used_tuples[0].words, UINT64_MAX);
  floods_.tracks_tuples = 1;
}

void TupleBitmapBuilder::update_bitmap(const std::function<void()>& report_progress) {
  const uint64_t flood_end_sum =
      std::atomic_ref(floods_.syn_flood_end).load() + std::atomic_ref(floods_.segment_flood_end).load();
  if (std::exchange(flood_end_sum_, flood_end_sum) == flood_end_sum ||
      get_boot_time_ms() < next_rebuild_ms_ || count_used_tuples() < rebuilt_count_ + kMinNewTupleCount) {
    return;
  }
  const int64_t start_ns = read_clock_ns(CLOCK_THREAD_CPUTIME_ID);
  rebuild_bitmap(report_progress);
  rebuilt_count_ = count_used_tuples();
  next_rebuild_ms_ = get_boot_time_ms() + kRebuildPauseFactor *
                                              (read_clock_ns(CLOCK_THREAD_CPUTIME_ID) - start_ns) /
                                              kNanosecondsPerMillisecond;
}

uint32_t TupleBitmapBuilder::count_used_tuples() const {
  uint32_t count = 0;
  for (uint64_t& word : floods_.used_tuples[floods_.tuple_version % 2].words)
    count += std::popcount(std::atomic_ref(word).load(std::memory_order_relaxed));
  return count;
}

// The programs mark both bitmaps, which covers the sockets that appear during the dump.
void TupleBitmapBuilder::rebuild_bitmap(const std::function<void()>& report_progress) {
  constexpr int64_t kSocketCreationTimeMs = 10;  // from the mark that this erases
  TupleBitmap& bitmap = floods_.used_tuples[(floods_.tuple_version + 1) % 2];
  for (uint64_t& word : bitmap.words) std::atomic_ref(word).store(0, std::memory_order_relaxed);
  sleep_ms(kSocketCreationTimeMs);
  for (const uint8_t family : {AF_INET, AF_INET6}) {
    inet_diag_req_v2 request{};
    request.sdiag_family = family;
    request.sdiag_protocol = IPPROTO_TCP;
    request.idiag_states = ((2U << TCP_CLOSING) - 1) & ~(1U << TCP_LISTEN | 1U << TCP_CLOSE);
    NetlinkSocket(NETLINK_SOCK_DIAG)
        .request_dump(SOCK_DIAG_BY_FAMILY, request, "list the TCP sockets", [&](const nlmsghdr& reply) {
          report_progress();
          const inet_diag_sockid& id = static_cast<const inet_diag_msg*>(mnl_nlmsg_get_payload(&reply))->id;
          const uint32_t index =
              TupleBitmap::get_index(id.idiag_dst[family == AF_INET ? 0 : 3], ntohs(id.idiag_dport));
          std::atomic_ref(bitmap.words[index / 64]).fetch_or(uint64_t{1} << index % 64);
        });
  }
  ++std::atomic_ref(floods_.tuple_version);
}

}  // namespace syntick::server
