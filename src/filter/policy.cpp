#include "filter/policy.hpp"

#include <sys/random.h>

#include "base/mapped_memory.hpp"
#include "filter/source_file.hpp"
#include "node/option_set.hpp"

namespace syntick {

void FilterPolicy::declare_options(OptionSet& options) {
  constexpr int64_t kMaxRate = 10'000'000'000;
  options
      .add_integer("max-reply-rate",
                   "Most SYN-ACKs per second; 0 means no limit. Beyond it, sources that have completed a "
                   "handshake come first",
                   max_reply_rate, 0, kMaxRate)
      .set_reloadable(max_reply_rate);
  options
      .add_integer("max-unproven-reply-rate",
                   "Most SYN-ACKs per second to sources that have completed no handshake; 0 means no limit. "
                   "Cuts reflection, but in a flood new clients are shed like forged ones",
                   max_unproven_reply_rate, 0, kMaxRate)
      .set_reloadable(max_unproven_reply_rate);
  options.add_string(
      "proven-sources", "FILE",
      "Addresses or prefixes, one per line, to prefer from the start as if they had completed a "
      "handshake",
      proven_sources_path);
  options
      .add_integer("standby-rate",
                   "Pass SYNs to the servers while fewer than N per second arrive; 0 means always answer",
                   standby_rate, 0, kMaxRate)
      .set_reloadable(standby_rate);
  options
      .add_integer("standby-hold-s", "Seconds below --standby-rate after which SYNs are passed again",
                   standby_hold_s, 1, 86'400)
      .set_reloadable(standby_hold_s);
  // The file is read at start only. Parsing it in a reload could outlast the watchdog's timeout.
  options.add_validator([this, is_checked = false]() mutable {
    if (!is_checked && !proven_sources_path.empty()) check_source_file(proven_sources_path);
    is_checked = true;
  });
}

void FilterPolicy::initialize_state(FilterState& state) const {
  for (KeyedHash* hash : {&state.shares.hash, &state.sources.hash}) {
    if (hash->keys[0] == 0)
      check_system_call(getrandom(hash, sizeof(*hash), 0), "cannot generate a random key");
  }
  apply_limits(state);
  if (proven_sources_path.empty()) {
    state.sources.clear_networks();
  } else {
    load_source_file(proven_sources_path, state.sources);
  }
}

void FilterPolicy::apply_limits(FilterState& state) const {
  state.shares.max_reply_rate.store(max_reply_rate);
  state.shares.max_unproven_reply_rate.store(max_unproven_reply_rate);
  state.standby.set_hold(standby_hold_s * kSecondNs);
  state.standby.set_rate(standby_rate);
}

std::shared_ptr<FilterState> make_filter_state(const FilterPolicy& policy, bool is_prefaulted) {
  const std::shared_ptr<FilterState> state =
      is_prefaulted ? map_prefaulted_object<FilterState>()
                    : std::static_pointer_cast<FilterState>(map_zeroed_array<FilterState>(1));
  policy.initialize_state(*state);
  return state;
}

}  // namespace syntick
