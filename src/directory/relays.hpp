// With direct feeds alone, N servers send N * N messages in each interval. So a large fleet is divided into
// groups, and a server reads each group's feeds from one member, its relay (journal/feed-relays.md). Has no
// clock, socket or thread.
#pragma once

#include <algorithm>
#include <bitset>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "directory/messages.hpp"

namespace syntick::directory {

using OwnerSet = std::bitset<kOwnerCount>;

struct RelayChoice {
  OwnerSet relays;
  OwnerSet paused;  // the peers that this server does not read directly
  // The first available member of this server's group. If all publish when it does, a relay sends one bundle.
  Owner leader = kSelf;
};

// Of the server at `index` in the order of the addresses.
size_t get_group_index(size_t index, size_t server_count);

// Servers whose lists differ disagree about the groups. That costs polls, and nothing else.
class RelayGroups {
 public:
  RelayGroups() = default;
  // `owners` are all servers in the order of their addresses, with kSelf.
  explicit RelayGroups(std::span<const Owner> owners);

  // A server that `is_relaying` reads its own group directly.
  RelayChoice select_relays(const OwnerSet& available, bool is_relaying) const;
  // Enough for one group's feeds to stay current without their relay. With a bound, a fleet that is short of
  // CPU time does not fall back to N * N messages, from which it would not recover.
  size_t get_max_polls_per_interval() const { return std::max<size_t>(own_group_.count() / 3, 8); }
  bool is_in_own_group(Owner owner) const { return own_group_[owner]; }

 private:
  std::vector<std::vector<Owner>> groups_;
  OwnerSet own_group_;
  size_t own_index_ = 0;  // in its group
};

// The messages that this server has yet to relay. It discards them while nobody has asked for that.
class RelayQueue {
 public:
  bool is_active() const { return is_active_; }
  void set_active(bool is_active) { is_active_ = is_active; }

  // `messages` are `count` whole messages of one feed, from `position` on.
  void add_messages(const Position& position, std::span<const uint8_t> messages, uint32_t count,
                    int64_t now_ms);
  // Nothing while it is empty.
  std::optional<int64_t> get_due_ms() const;
  Bytes take_bundle(int64_t now_ms);

 private:
  struct Run {
    Position position;
    uint32_t count;
    int64_t arrival_ms;
    size_t size;
  };

  bool is_active_ = false;
  std::vector<Run> runs_;
  Bytes messages_;
  int64_t earliest_due_ms_ = 0;
};

}  // namespace syntick::directory
