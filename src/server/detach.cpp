#include "server/detach.hpp"

#include <fmt/core.h>

#include <atomic>
#include <thread>

#include "base/clock.hpp"
#include "lease/lease_writer.hpp"
#include "server/programs.hpp"
#include "server/xdp_front.hpp"

namespace syntick::server {
namespace {

constexpr std::chrono::milliseconds kPollInterval(20);
// The drain has a deadline, so it ends by itself if this command is killed.
constexpr int64_t kDrainStepMs = 1000;
// Removing the program waits for the kernel's routing lock. If the drain ended meanwhile, the program would
// issue cookies that Linux then resets.
constexpr int64_t kFinalDrainStepMs = 60'000;

class Drain {
 public:
  explicit Drain(SharedState& state) : state_(state) {}
  Drain(const Drain&) = delete;
  Drain& operator=(const Drain&) = delete;
  ~Drain() { std::atomic_ref(state_.drain_deadline_ms).store(0); }

  // Drains for one poll interval.
  void extend_deadline(int64_t step_ms = kDrainStepMs) {
    const int64_t now_ms = get_boot_time_ms();
    const int64_t previous_deadline_ms = std::atomic_ref(state_.drain_deadline_ms).exchange(now_ms + step_ms);
    if (has_started_ && previous_deadline_ms < now_ms) {
      throw std::runtime_error(
          "not detached: the drain was interrupted, so cookies may have been issued; run it again");
    }
    has_started_ = true;
    std::this_thread::sleep_for(kPollInterval);
  }

  uint64_t get_accepted_count() const { return std::atomic_ref(state_.accepted_count).load(); }

 private:
  SharedState& state_;
  bool has_started_ = false;
};

}  // namespace

bool is_attached(const Interface& interface) {
  return !open_steering_programs(interface.index).empty() || has_xdp_front(interface);
}

void drain_and_detach(const Interface& interface, std::chrono::duration<double> drain_time) {
  const std::vector<FileDescriptor> programs = open_steering_programs(interface.index);
  const std::shared_ptr<SharedState> state =
      programs.empty() ? nullptr : map_program_state(programs[0].get());
  if (state == nullptr) {
    throw std::runtime_error(
        "not detached: the attached programs are from another version; restart `syntick server`, or pass "
        "--force");
  }
  if (get_remaining_lease_ms(state->leases) == 0) return force_detach(interface);  // it accepts no cookie

  fmt::print(stderr, "{}: draining for {} s\n", interface.name, drain_time.count());
  const auto start_time = std::chrono::steady_clock::now();
  const auto get_elapsed_time = [&] { return std::chrono::steady_clock::now() - start_time; };
  Drain drain(*state);
  while (get_elapsed_time() < drain_time / 2) drain.extend_deadline();

  const uint64_t accepted_count = drain.get_accepted_count();
  while (get_elapsed_time() < drain_time) {
    drain.extend_deadline();
    if (drain.get_accepted_count() != accepted_count) {
      throw std::runtime_error(fmt::format(
          "not detached: cookies still arrive {:.1f} s after this server stopped issuing them; run `syntick "
          "remove` for every filter first",
          std::chrono::duration<double>(get_elapsed_time()).count()));
    }
  }
  drain.extend_deadline(kFinalDrainStepMs);
  force_detach(interface);
}

void force_detach(const Interface& interface) {
  detach_xdp_front(interface);  // first, because only the tc program accepts its cookies
  const std::vector<FileDescriptor> programs = open_steering_programs(interface.index);
  for (const FileDescriptor& program : programs) {
    detach_program(interface.index, program.get());
    if (const auto state = map_program_state(program.get())) std::atomic_ref(state->is_detached).store(1);
  }
  AttachedSynObservers(interface.index, programs).remove();
}

}  // namespace syntick::server
