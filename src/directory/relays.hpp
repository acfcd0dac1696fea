// With direct feeds alone, N servers send N * N messages in each interval. So a large fleet is divided into
// groups, and a server reads each group's feeds from one member, its relay (journal/feed-relays.md). Has no
// clock, socket or thread.
#pragma once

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
  OwnerSet relayed;  // the peers whose group has a relay
  // The first current member of this server's group. If all publish when it does, a relay sends one bundle.
  Owner leader = kSelf;
};

// Servers whose lists differ disagree about the groups. That costs direct feeds, and nothing else.
class RelayGroups {
 public:
  RelayGroups() = default;
  // `owners` are all servers in the order of their addresses, with kSelf.
  explicit RelayGroups(std::span<const Owner> owners);

  // A server that `is_relaying` reads its own group directly.
  RelayChoice select_relays(const OwnerSet& current, bool is_relaying) const;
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
