#include "server/completion/stale_sockets.hpp"

#include "base/clock.hpp"
#include "bpf/ring_reader.hpp"
#include "server/abi/firewall.hpp"
#include "server/host/socket_removal.hpp"

namespace syntick::server {

void destroy_stale_sockets(const Programs& programs, std::span<const Interface> interfaces,
                           WorkerContext& context) {
  constexpr int64_t kMaxReportAgeMs = 1000;
  constexpr int64_t kMinIdleMs = 1000;  // before the report
  RingReader queue(programs.get_object().get_map_descriptor("stale_sockets"),
                   [&](std::span<const uint8_t> record) {
                     const auto& report = *reinterpret_cast<const StaleSocket*>(record.data());
                     const auto is_stale = [&](std::optional<uint32_t> idle_ms) {
                       // A connection that has replaced the reported one is less idle.
                       const int64_t age_ms = get_boot_time_ms() - report.time_ms;
                       return age_ms < kMaxReportAgeMs && (!idle_ms || *idle_ms >= age_ms + kMinIdleMs);
                     };
                     for (const Interface& interface : interfaces)
                       destroy_socket_if(report.flow, interface.index, is_stale);
                     return context.continue_running();
                   });
  while (context.continue_running()) {
    queue.read_records();
    context.wait_for_input(queue.get_descriptor(), kMaxReportAgeMs * kNanosecondsPerMillisecond / 4);
  }
}

}  // namespace syntick::server
