#include "server/detach.hpp"

#include <bpf/bpf.h>
#include <fmt/core.h>

#include <algorithm>
#include <atomic>
#include <span>
#include <thread>

#include "base/clock.hpp"
#include "base/log.hpp"
#include "bpf/inspection.hpp"
#include "lease/lease_access.hpp"
#include "lease/lease_writer.hpp"
#include "server/abi/rewritten_handshake.hpp"
#include "server/loader/opening_tables.hpp"
#include "server/loader/programs.hpp"
#include "server/loader/replay_memory.hpp"
#include "server/syn/xdp_front.hpp"

namespace syntick::server {
namespace {

constexpr std::chrono::milliseconds kPollInterval(20);
// The drain has a deadline, so it ends by itself if this command is killed.
constexpr int64_t kDrainStepMs = 1000;
// Removing the program waits for the kernel's routing lock. If the drain ended meanwhile, the program would
// issue cookies that Linux then resets.
constexpr int64_t kFinalDrainStepMs = 60'000;
// A later completion shows that a filter is in the path.
constexpr std::chrono::duration<double> kMaxCompletionDelay(60);
// Keys may end sooner, as in an emergency rotation, but a filter must still be detected.
constexpr std::chrono::duration<double> kMinDrainTime = 2 * kMaxCompletionDelay;

class Drain {
 public:
  explicit Drain(SharedState& state) : state_(state) {}
  Drain(const Drain&) = delete;
  Drain& operator=(const Drain&) = delete;
  ~Drain() {
    if (has_started_) std::atomic_ref(state_.drain_deadline_ms).store(0);
  }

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

  // Records the keys of every cookie that the program may have issued or accepted so far.
  void record_live_keys() {
    const LiveKeys keys = read_leased_keys(state_.leases, get_boot_time_ms());
    for (const SlotKey& key : std::span(keys.keys, keys.count)) {
      if (std::ranges::count(recorded_keys_, key.hash_key) == 0) recorded_keys_.push_back(key.hash_key);
    }
  }

  bool is_recorded_key_live() const {
    const LiveKeys keys = read_leased_keys(state_.leases, get_boot_time_ms());
    return std::ranges::any_of(std::span(keys.keys, keys.count), [&](const SlotKey& key) {
      return std::ranges::count(recorded_keys_, key.hash_key) != 0;
    });
  }

 private:
  SharedState& state_;
  std::vector<SipKey> recorded_keys_;
  bool has_started_ = false;
};

// True if a SYN-ACK of Linux has had the cookie since `start_ms`, and its connection is not open yet.
bool has_rewritten_handshake(int map, int64_t start_ms) {
  Flow flow{};
  for (const Flow* previous = nullptr; bpf_map_get_next_key(map, previous, &flow) == 0; previous = &flow) {
    RewrittenHandshake entry{};
    if (bpf_map_lookup_elem(map, &flow, &entry) == 0 && entry.state != RewriteState::kPrepared &&
        entry.time_ms >= start_ms) {
      return true;
    }
  }
  return false;
}

// Stock Linux would have served those clients, but resets them once `program` is gone.
void wait_for_rewritten_handshakes(int program) {
  constexpr int64_t kTimeoutMs = 5000;
  const FileDescriptor map = open_program_map(program, kRewriteMapName, sizeof(RewrittenHandshake));
  const int64_t deadline_ms = get_boot_time_ms() + kTimeoutMs;
  while (map.is_open() && get_boot_time_ms() < deadline_ms &&
         has_rewritten_handshake(map.get(), get_boot_time_ms() - kTimeoutMs)) {
    std::this_thread::sleep_for(kPollInterval);
  }
}

// The next start must find the replay memory of `program` for as long as it would accept those cookies.
void retain_program_replay_memory(int program) try {
  const std::shared_ptr<SharedState> state = map_program_state(program);
  if (state == nullptr) return;
  // The lease has no fleet parameters, but a slot's number is the Unix time divided by its length.
  constexpr int64_t kMarginS = 10;
  const LiveKeys keys = read_leased_keys(state->leases, 0);  // of its first epoch
  int64_t slot_length_s = 0;
  for (const SlotKey& key : std::span(keys.keys, keys.count))
    slot_length_s = std::max(slot_length_s, get_unix_time_ms() / 1000 / std::max<int64_t>(key.slot, 1));
  retain_replay_memory(program, state->hash_key, kMaxLiveSlots * slot_length_s + kMarginS);
} catch (const std::system_error& error) {
  log_warning("the replay memory is lost: {}", error.what());
}

// `interface` and the others of its server, which share their state. Those of release 0.3 have one each.
std::vector<Interface> list_server_interfaces(const Interface& interface) {
  const auto get_state_id = [](const Interface& steered) -> uint32_t {
    for (const FileDescriptor& program : open_steering_programs(steered.index)) {
      const auto maps = open_program_maps(program.get());
      if (const auto map = maps.find(kStateMapName); map != maps.end())
        return get_object_info<bpf_map_info>(map->second.get()).id;
    }
    return 0;
  };
  const uint32_t state_id = get_state_id(interface);
  std::vector<Interface> interfaces{interface};
  for (const Interface& other : list_steered_interfaces()) {
    if (other.index != interface.index && get_state_id(other) == state_id) interfaces.push_back(other);
  }
  return interfaces;
}

void detach_programs(const Interface& named_interface) {
  std::vector<AttachedEgressPrograms> egress_programs;
  for (const Interface& interface : list_server_interfaces(named_interface)) {
    detach_xdp_front(interface);  // first, because only the tc program accepts its cookies
    const std::vector<FileDescriptor> programs = open_steering_programs(interface.index);
    for (const FileDescriptor& program : programs) {
      detach_program(interface.index, program.get());
      if (const auto state = map_program_state(program.get())) std::atomic_ref(state->is_detached).store(1);
    }
    egress_programs.emplace_back(interface.index);
  }
  for (AttachedEgressPrograms& entry : egress_programs) entry.detach_programs();
  directory::remove_attached_program();
  OpeningTables().delete_all_tables();
}

}  // namespace

bool is_attached(const Interface& interface) {
  return !open_steering_programs(interface.index).empty() || has_xdp_front(interface);
}

void drain_and_detach(const Interface& interface, std::optional<std::chrono::duration<double>> drain_time) {
  const std::vector<FileDescriptor> programs = open_steering_programs(interface.index);
  const std::shared_ptr<SharedState> state =
      programs.empty() ? nullptr : map_program_state(programs[0].get());
  if (state == nullptr) {
    throw std::runtime_error(
        "not detached: the attached programs are from another version; restart `syntick server`, or pass "
        "--force");
  }
  directory::require_no_moved_sessions();
  if (get_remaining_lease_ms(state->leases) == 0) return force_detach(interface);  // it accepts no cookie

  fmt::print(stderr, "{}: draining {}\n", interface.name,
             drain_time ? fmt::format("for {} s", drain_time->count()) : "until its cookies have expired");
  const auto start_time = std::chrono::steady_clock::now();
  const auto get_elapsed_time = [&] { return std::chrono::steady_clock::now() - start_time; };
  Drain drain(*state);
  drain.extend_deadline();
  uint64_t accepted_count = drain.get_accepted_count();
  drain.record_live_keys();
  while (get_elapsed_time() < drain_time.value_or(kMinDrainTime) ||
         (!drain_time && drain.is_recorded_key_live())) {
    // Without its process, the program can reveal a filter only until its lease ends.
    const bool is_late = get_elapsed_time() >= (drain_time ? *drain_time / 2 : kMaxCompletionDelay) ||
                         get_remaining_lease_ms(state->leases) < kDrainStepMs;
    drain.extend_deadline();
    const uint64_t count = drain.get_accepted_count();
    if (std::exchange(accepted_count, count) == count) continue;
    drain.record_live_keys();
    if (is_late) {
      throw std::runtime_error(fmt::format(
          "not detached: cookies still arrive {:.1f} s after this server stopped issuing them; run `syntick "
          "remove` for every filter first",
          std::chrono::duration<double>(get_elapsed_time()).count()));
    }
  }
  drain.extend_deadline(kFinalDrainStepMs);
  directory::require_no_moved_sessions();
  if (drain_time || get_remaining_lease_ms(state->leases) == 0) return force_detach(interface);
  detach_programs(interface);
}

void force_detach(const Interface& interface) {
  const std::vector<FileDescriptor> programs = open_steering_programs(interface.index);
  const std::shared_ptr<SharedState> state =
      programs.empty() ? nullptr : map_program_state(programs[0].get());
  std::optional<Drain> drain;
  if (state != nullptr) {
    drain.emplace(*state).extend_deadline(kFinalDrainStepMs);
    wait_for_rewritten_handshakes(programs[0].get());
    retain_program_replay_memory(programs[0].get());
  }
  detach_programs(interface);
}

}  // namespace syntick::server
