// Sorts the packets of one batch by next hop, so that each next hop's packets are copied in one loop.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "responder/responder.hpp"

namespace syntick::lab {

// Holds up to kMaxBatchSize packets.
class PacketList {
 public:
  SYNTICK_INLINE void add_packet(PacketView packet) { packets_[size_++] = packet; }
  std::span<const PacketView> get_packets() const { return std::span(packets_).first(size_); }
  void clear() { size_ = 0; }

 private:
  size_t size_ = 0;
  std::array<PacketView, kMaxBatchSize> packets_;
};

class PacketGroups {
 public:
  explicit PacketGroups(size_t group_count = 0) : groups_(group_count) {}

  SYNTICK_INLINE void add_packet(uint32_t group_index, PacketView packet) {
    groups_[group_index].add_packet(packet);
  }

  // Calls `handle_group(group_index, packets)` for each group that has packets, and empties it.
  template <class Handler>
  void drain_groups(Handler&& handle_group) {
    for (uint32_t index = 0; index < groups_.size(); ++index) {
      if (!groups_[index].get_packets().empty()) handle_group(index, groups_[index].get_packets());
      groups_[index].clear();
    }
  }

 private:
  std::vector<PacketList> groups_;
};

}  // namespace syntick::lab
