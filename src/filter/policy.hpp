// The options that decide which SYNs a filter answers, on any transport.
#pragma once

#include <memory>
#include <string>

#include "responder/filter_state.hpp"

namespace syntick {

class OptionSet;

struct FilterPolicy {
  uint64_t max_reply_rate = 0;
  uint64_t max_unproven_reply_rate = 0;
  uint64_t standby_rate = 0;
  uint32_t standby_hold_s = 10;
  std::string proven_sources_path{};

  void declare_options(OptionSet& options);

  // For a state of all zeros, or that of an earlier process: sets any missing hash key and the limits, and
  // loads the file of proven sources. Throws InputError.
  void initialize_state(FilterState& state) const;
  // Safe while packets are processed.
  void apply_limits(FilterState& state) const;
};

// An initialized state in the process's own memory. Unless `is_prefaulted`, a page takes memory, and a page
// fault, when it is first written.
std::shared_ptr<FilterState> make_filter_state(const FilterPolicy& policy = {}, bool is_prefaulted = false);

}  // namespace syntick
