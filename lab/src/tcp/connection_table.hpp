// Maps flows to entries with stable addresses and dense indexes, which serve as TimerWheel indexes.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <memory>
#include <vector>

#include "packet/address.hpp"

namespace syntick::lab {

inline constexpr uint32_t kNoIndex = UINT32_MAX;

// Open addressing with linear probing. A miss usually costs one cache line and reads no entry.
template <class Entry>
class ConnectionTable {
 public:
  // Up to `expected_size` entries are inserted without a pause for rehashing.
  explicit ConnectionTable(size_t expected_size = 0)
      : slots_(std::bit_ceil(std::max<size_t>(2 * expected_size, 1024))) {}

  // Returns kNoIndex if `flow` is absent.
  uint32_t find(const Flow& flow) const {
    const uint32_t hash = compute_hash(flow);
    for (size_t position = wrap(hash);; position = wrap(position + 1)) {
      const Slot& slot = slots_[position];
      if (slot.index == kNoIndex || (slot.hash == hash && get_flow(slot.index) == flow)) return slot.index;
    }
  }

  // Starts loading the cache line that find() reads first.
  void prefetch(const Flow& flow) const { __builtin_prefetch(&slots_[wrap(compute_hash(flow))]); }

  // Adds a default-constructed entry for `flow`, which must be absent. Indexes are reused after erase().
  uint32_t insert(const Flow& flow) {
    if (2 * (get_size() + 1) > slots_.size()) grow_slots();
    const uint32_t index = allocate_index();
    get_node(index).flow = flow;
    insert_slot({compute_hash(flow), index});
    return index;
  }

  void erase(uint32_t index) {
    size_t hole = wrap(compute_hash(get_flow(index)));
    while (slots_[hole].index != index) hole = wrap(hole + 1);
    // Backward-shift deletion leaves no tombstones.
    for (size_t position = wrap(hole + 1); slots_[position].index != kNoIndex;
         position = wrap(position + 1)) {
      if (wrap(position - slots_[position].hash) >= wrap(position - hole)) {
        slots_[hole] = slots_[position];
        hole = position;
      }
    }
    slots_[hole] = {};
    get_node(index).entry = Entry{};
    free_indexes_.push_back(index);
  }

  Entry& operator[](uint32_t index) { return get_node(index).entry; }
  const Entry& operator[](uint32_t index) const { return get_node(index).entry; }
  const Flow& get_flow(uint32_t index) const { return get_node(index).flow; }
  size_t get_size() const { return index_count_ - free_indexes_.size(); }

  // Calls `visit(index)` for every entry. It must not insert or erase.
  template <class Visitor>
  void visit_indexes(Visitor&& visit) const {
    for (const Slot& slot : slots_) {
      if (slot.index != kNoIndex) visit(slot.index);
    }
  }

 private:
  static constexpr uint32_t kChunkSize = 1024;

  struct Slot {
    uint32_t hash = 0;
    uint32_t index = kNoIndex;
  };
  struct Node {
    Flow flow{};
    Entry entry{};
  };

  static uint32_t compute_hash(const Flow& flow) {
    uint64_t hash = uint64_t{flow.source_port} << 16 | flow.destination_port;
    for (int word = 0; word < 4; ++word) {
      hash ^= uint64_t{flow.source.words[word]} << 32 | flow.destination.words[word];
      hash *= 0x9e3779b97f4a7c15U;
      hash ^= hash >> 32;
    }
    return static_cast<uint32_t>(hash * 0x9e3779b97f4a7c15U >> 32);
  }

  size_t wrap(size_t position) const { return position & (slots_.size() - 1); }
  Node& get_node(uint32_t index) const { return (*chunks_[index / kChunkSize])[index % kChunkSize]; }

  uint32_t allocate_index() {
    if (!free_indexes_.empty()) {
      const uint32_t index = free_indexes_.back();
      free_indexes_.pop_back();
      return index;
    }
    if (index_count_ % kChunkSize == 0) chunks_.push_back(std::make_unique<std::array<Node, kChunkSize>>());
    return index_count_++;
  }

  void insert_slot(Slot slot) {
    size_t position = wrap(slot.hash);
    while (slots_[position].index != kNoIndex) position = wrap(position + 1);
    slots_[position] = slot;
  }

  void grow_slots() {
    std::vector<Slot> old_slots(2 * slots_.size());
    old_slots.swap(slots_);
    for (const Slot& slot : old_slots) {
      if (slot.index != kNoIndex) insert_slot(slot);
    }
  }

  std::vector<Slot> slots_;
  std::vector<std::unique_ptr<std::array<Node, kChunkSize>>> chunks_;
  std::vector<uint32_t> free_indexes_;
  uint32_t index_count_ = 0;
};

}  // namespace syntick::lab
