#include "server/routing/drain_command.hpp"

#include <fmt/core.h>

#include <atomic>

#include "base/clock.hpp"
#include "bpf/inspection.hpp"
#include "server/abi/drain.hpp"
#include "server/loader/attachment.hpp"
#include "server/loader/injector.hpp"

namespace syntick::server {
namespace {

constexpr int64_t kReportPollIntervalMs = 20;
// For the router to act on the withdrawal, and for the handshakes in flight to complete.
constexpr int64_t kSettleTimeMs = 2000;

// The device has a program even before the first keyring, unlike the service interfaces.
std::shared_ptr<DrainState> map_drain_state() {
  for (const Interface& device : list_injection_devices()) {
    for (const FileDescriptor& program : open_programs(device.index, TcxHook::kIngress, "syntick_inject")) {
      if (auto state = map_program_value<DrainState>(program.get(), kDrainMapName)) return state;
    }
  }
  throw std::runtime_error(
      "no `syntick server` process of this release runs in this network namespace; start or restart it");
}

DrainState load_report(DrainState& state) {
  DrainState report{};
  report.report_time_ms = std::atomic_ref(state.report_time_ms);  // first, because it is stored last
  report.is_draining = std::atomic_ref(state.is_draining);
  report.has_peers = std::atomic_ref(state.has_peers);
  report.controls_route = std::atomic_ref(state.controls_route);
  report.announced_address_count = std::atomic_ref(state.announced_address_count);
  report.session_count = std::atomic_ref(state.session_count);
  return report;
}

void print_start(const DrainState& report) {
  fmt::print(stderr, "draining {} sessions: {}\n", report.session_count,
             report.has_peers ? "peers take the new clients"
                              : "without `peer`, this server refuses its share of the new clients, and its "
                                "withdrawal resets other servers' sessions unless the router keeps flows");
}

std::string describe_remainder(const DrainState& report, int64_t start_ms) {
  if (report.report_time_ms < start_ms) return "the process has not reported";
  return fmt::format("{} sessions and {} announced addresses remain", report.session_count,
                     report.announced_address_count);
}

}  // namespace

void drain_server(std::optional<std::chrono::duration<double>> timeout) {
  const std::shared_ptr<DrainState> state = map_drain_state();
  const int64_t start_ms = get_boot_time_ms();
  std::atomic_ref(state->is_draining) = 1;
  int64_t idle_start_ms = 0;  // 0 while a session or a route remains
  for (bool has_report = false;; sleep_ms(kReportPollIntervalMs)) {
    const DrainState report = load_report(*state);
    if (!report.is_draining) throw std::runtime_error("not drained: `syntick server resume` ended the drain");
    if (report.report_time_ms >= start_ms) {
      if (!std::exchange(has_report, true)) print_start(report);
      if (report.session_count != 0 || report.announced_address_count != 0) {
        idle_start_ms = 0;
      } else if (idle_start_ms == 0) {
        idle_start_ms = report.report_time_ms;
      } else if (report.report_time_ms - idle_start_ms >= kSettleTimeMs) {
        return fmt::print("drained: no session remains; {}\n",
                          report.controls_route ? "the route is withdrawn"
                                                : "`announce_table` is not set, so withdraw the route now");
      }
    }
    const int64_t grace_ms = idle_start_ms != 0 ? 2 * kSettleTimeMs : 0;  // an idle server is about to finish
    if (timeout && std::chrono::milliseconds(get_boot_time_ms() - start_ms - grace_ms) >= *timeout) {
      throw std::runtime_error(
          fmt::format("not drained after {} s: {}; the drain continues until `syntick server resume`",
                      timeout->count(), describe_remainder(report, start_ms)));
    }
  }
}

bool resume_server() { return std::atomic_ref(map_drain_state()->is_draining).exchange(0) != 0; }

}  // namespace syntick::server
