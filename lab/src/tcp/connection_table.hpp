// Maps flows to entries with stable addresses and dense indexes, which serve as TimerWheel indexes.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <vector>

#include "base/huge_pages.hpp"
#include "packet/address.hpp"

namespace syntick::lab {

inline constexpr uint32_t kNoIndex = UINT32_MAX;

// Open addressing with linear probing. A miss usually costs one cache line and reads no entry.
template <class Entry>
class ConnectionTable {
 public:
  // Up to `expected_size` entries are inserted without a pause for rehashing or page faults.
  explicit ConnectionTable(size_t expected_size = 0)
      : slots_(std::bit_ceil(std::max<size_t>(2 * expected_size, 1024))) {
    nodes_.prefault_memory(expected_size);
  }

  // Returns kNoIndex if `flow` is absent.
  uint32_t find(const Flow& flow) const {
    const uint32_t hash = compute_hash(flow);
    for (size_t position = wrap(hash);; position = wrap(position + 1)) {
      const Slot& slot = slots_[position];
      if (slot.index == kNoIndex || (slot.hash == hash && get_flow(slot.index) == flow)) return slot.index;
    }
  }

  // Starts loading the cache line that find() reads first. The prefetch functions must be inlined, or
  // g++ deletes the calls as having no effect.
  SYNTICK_INLINE void prefetch(const Flow& flow) const {
    __builtin_prefetch(&slots_[wrap(compute_hash(flow))]);
  }

  // The second step after prefetch(): starts loading the entry that find() will probably return, and returns
  // its index, or kNoIndex.
  SYNTICK_INLINE uint32_t prefetch_match(const Flow& flow) const {
    const uint32_t hash = compute_hash(flow);
    size_t position = wrap(hash);
    while (slots_[position].index != kNoIndex && slots_[position].hash != hash) position = wrap(position + 1);
    if (slots_[position].index != kNoIndex) prefetch_entry(slots_[position].index);
    return slots_[position].index;
  }

  SYNTICK_INLINE void prefetch_entry(uint32_t index) const {
    const auto* bytes = reinterpret_cast<const char*>(&nodes_[index]);
    for (size_t offset = 0; offset < sizeof(Node); offset += kCacheLineSize)
      __builtin_prefetch(bytes + offset);
  }

  // Adds a default-constructed entry for `flow`, which must be absent. Indexes are reused after erase().
  uint32_t insert(const Flow& flow) {
    if (2 * (get_size() + 1) > slots_.size()) grow_slots();
    const uint32_t index = allocate_index();
    nodes_[index].flow = flow;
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
    nodes_[index].entry = Entry{};
    free_indexes_.push_back(index);
  }

  Entry& operator[](uint32_t index) { return nodes_[index].entry; }
  const Entry& operator[](uint32_t index) const { return nodes_[index].entry; }
  const Flow& get_flow(uint32_t index) const { return nodes_[index].flow; }
  size_t get_size() const { return nodes_.size() - free_indexes_.size(); }

  // Calls `visit(index)` for every entry. It must not insert or erase.
  template <class Visitor>
  void visit_indexes(Visitor&& visit) const {
    for (const Slot& slot : slots_) {
      if (slot.index != kNoIndex) visit(slot.index);
    }
  }

 private:
  static constexpr size_t kCacheLineSize = 64;

  struct Slot {
    uint32_t hash = 0;
    uint32_t index = kNoIndex;
  };
  struct alignas(kCacheLineSize) Node {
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

  uint32_t allocate_index() {
    if (!free_indexes_.empty()) {
      const uint32_t index = free_indexes_.back();
      free_indexes_.pop_back();
      return index;
    }
    nodes_.emplace_back();
    return static_cast<uint32_t>(nodes_.size() - 1);
  }

  void insert_slot(Slot slot) {
    size_t position = wrap(slot.hash);
    while (slots_[position].index != kNoIndex) position = wrap(position + 1);
    slots_[position] = slot;
  }

  void grow_slots() {
    HugePageVector<Slot> old_slots(2 * slots_.size());
    old_slots.swap(slots_);
    for (const Slot& slot : old_slots) {
      if (slot.index != kNoIndex) insert_slot(slot);
    }
  }

  HugePageVector<Slot> slots_;
  ChunkedArray<Node> nodes_;
  std::vector<uint32_t> free_indexes_;
};

}  // namespace syntick::lab
