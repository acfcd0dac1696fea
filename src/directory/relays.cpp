#include "directory/relays.hpp"

#include <algorithm>
#include <cmath>

namespace syntick::directory {
namespace {

constexpr size_t kMinServerCount = 8;
// Fewer relays save messages, but each sends this many times the bytes of a server with direct feeds.
constexpr size_t kMembersPerRelay = 4;
constexpr int64_t kCollectionTimeMs = 10;  // for the other members' messages of the same interval
constexpr int64_t kMinBundleIntervalMs = 40;

}  // namespace

// With G groups, an interval costs each server G bundles and N / G / kMembersPerRelay direct messages.
size_t get_group_index(size_t index, size_t server_count) {
  return index * std::lround(std::sqrt(static_cast<double>(server_count) / kMembersPerRelay)) / server_count;
}

RelayGroups::RelayGroups(std::span<const Owner> owners) {
  if (owners.size() < kMinServerCount) return;
  groups_.resize(get_group_index(owners.size() - 1, owners.size()) + 1);
  for (size_t index = 0; index < owners.size(); ++index)
    groups_[get_group_index(index, owners.size())].push_back(owners[index]);
  for (const std::vector<Owner>& group : groups_) {
    const auto self = std::ranges::find(group, kSelf);
    if (self == group.end()) continue;
    own_index_ = self - group.begin();
    for (const Owner owner : group) own_group_.set(owner);
  }
}

RelayChoice RelayGroups::select_relays(const OwnerSet& available, bool is_relaying) const {
  const auto is_available = [&](Owner owner) { return owner == kSelf || available[owner]; };
  RelayChoice choice;
  for (const std::vector<Owner>& group : groups_) {
    const size_t first_index = own_index_ % ((group.size() + kMembersPerRelay / 2) / kMembersPerRelay);
    Owner relay = kNoOwner;
    for (size_t step = 0; step < group.size() && relay == kNoOwner; ++step) {
      if (const Owner owner = group[(first_index + step) % group.size()]; is_available(owner)) relay = owner;
    }
    if (own_group_[group.front()]) {
      choice.leader = *std::ranges::find_if(group, is_available);
      if (is_relaying || relay == kSelf) continue;
    }
    if (relay != kNoOwner) choice.relays.set(relay);
    for (const Owner owner : group) choice.paused.set(owner);
  }
  return choice;
}

void RelayQueue::add_messages(const Position& position, std::span<const uint8_t> messages, uint32_t count,
                              int64_t now_ms) {
  if (!is_active_) return;
  if (runs_.empty() || runs_.back().position.feed_id != position.feed_id ||
      runs_.back().position.sequence + runs_.back().count != position.sequence ||
      runs_.back().arrival_ms != now_ms) {
    runs_.push_back({position, 0, now_ms, 0});
  }
  runs_.back().count += count;
  runs_.back().size += messages.size();
  messages_.insert(messages_.end(), messages.begin(), messages.end());
}

std::optional<int64_t> RelayQueue::get_due_ms() const {
  if (runs_.empty()) return std::nullopt;
  return std::max(runs_.front().arrival_ms + kCollectionTimeMs, earliest_due_ms_);
}

Bytes RelayQueue::take_bundle(int64_t now_ms) {
  earliest_due_ms_ = now_ms + kMinBundleIntervalMs;
  Bytes bundle;
  bundle.reserve(messages_.size() + runs_.size() * kPositionSize);
  const uint8_t* start = messages_.data();
  for (const Run& run : runs_) {
    // Rounded down, because a reader must not take a message for older than it is.
    const auto delay_ms = static_cast<uint16_t>(std::clamp<int64_t>(now_ms - run.arrival_ms - 1, 0, 60'000));
    append_position(bundle, {run.position.feed_id, run.position.sequence, true, delay_ms});
    bundle.insert(bundle.end(), start, start + run.size);
    start += run.size;
  }
  runs_.clear();
  messages_ = Bytes();
  return bundle;
}

}  // namespace syntick::directory
