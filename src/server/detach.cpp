#include "server/detach.hpp"

#include <fmt/core.h>

#include <atomic>
#include <thread>

#include "base/clock.hpp"
#include "server/programs.hpp"
#include "server/tc_filter.hpp"

namespace syntick::kernel {
namespace {

constexpr std::chrono::milliseconds kPollInterval(20);
// The drain is a lease, so it ends by itself if this command is killed.
constexpr int64_t kLeaseNs = kNanosecondsPerSecond;
// Removing the programs waits for the kernel's routing lock. If the lease expired meanwhile, the process
// would issue cookies that Linux then resets.
constexpr int64_t kFinalLeaseNs = 60 * kNanosecondsPerSecond;
constexpr int64_t kMaxHeartbeatAgeNs = kNanosecondsPerSecond;

class Drain {
 public:
  explicit Drain(SharedState& state) : state_(state) {}
  Drain(const Drain&) = delete;
  Drain& operator=(const Drain&) = delete;
  ~Drain() { std::atomic_ref(state_.drain_deadline_ns).store(0); }

  // Drains for one poll interval.
  void renew_lease(int64_t lease_ns = kLeaseNs) {
    const int64_t now_ns = get_monotonic_ns();
    if (now_ns - static_cast<int64_t>(std::atomic_ref(state_.heartbeat_ns).load()) > kMaxHeartbeatAgeNs) {
      throw std::runtime_error(
          "not detached: no `syntick server` process is accepting cookies on this interface, so "
          "handshakes in flight would fail; start it, or pass --force");
    }
    const auto previous_deadline_ns =
        static_cast<int64_t>(std::atomic_ref(state_.drain_deadline_ns).exchange(now_ns + lease_ns));
    if (has_started_ && previous_deadline_ns < now_ns) {
      throw std::runtime_error(
          "not detached: the drain was interrupted, so cookies were issued; run it again");
    }
    has_started_ = true;
    std::this_thread::sleep_for(kPollInterval);
  }

  uint64_t get_opened_count() const { return std::atomic_ref(state_.opened_count).load(); }

 private:
  SharedState& state_;
  bool has_started_ = false;
};

}  // namespace

void drain_and_detach(const Interface& interface, std::chrono::duration<double> drain_time) {
  const std::shared_ptr<SharedState> state = map_attached_state(interface.index);
  if (state == nullptr) {
    throw std::runtime_error(
        "not detached: the attached programs are from another version; restart `syntick server`, or pass "
        "--force");
  }
  const auto start_time = std::chrono::steady_clock::now();
  const auto get_elapsed_time = [&] { return std::chrono::steady_clock::now() - start_time; };
  Drain drain(*state);
  while (get_elapsed_time() < drain_time / 2) drain.renew_lease();

  const uint64_t opened_count = drain.get_opened_count();
  while (get_elapsed_time() < drain_time) {
    drain.renew_lease();
    if (drain.get_opened_count() != opened_count) {
      throw std::runtime_error(fmt::format(
          "not detached: cookies still arrive {:.1f} s after this server stopped issuing them; run `syntick "
          "remove` for every filter first",
          std::chrono::duration<double>(get_elapsed_time()).count()));
    }
  }
  drain.renew_lease(kFinalLeaseNs);
  force_detach(interface);
}

void force_detach(const Interface& interface) {
  const std::shared_ptr<SharedState> state = map_attached_state(interface.index);
  detach_tc_filter(interface.index);
  if (state != nullptr) std::atomic_ref(state->is_detached).store(1);
}

}  // namespace syntick::kernel
