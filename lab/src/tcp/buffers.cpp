#include "tcp/buffers.hpp"

#include <algorithm>

#include "packet/segment.hpp"

namespace syntick::lab {
namespace {

// Most queues hold one small message for one round trip. free() would read the block, which by then has left
// the cache, so blocks of this size are kept for reuse.
constexpr uint32_t kPooledCapacity = 320;
constexpr size_t kMaxPooledCount = 1 << 16;
thread_local std::vector<std::unique_ptr<uint8_t[]>> pooled_blocks;

std::unique_ptr<uint8_t[]> allocate_block(uint32_t capacity) {
  if (capacity != kPooledCapacity || pooled_blocks.empty())
    return std::make_unique_for_overwrite<uint8_t[]>(capacity);
  std::unique_ptr<uint8_t[]> block = std::move(pooled_blocks.back());
  pooled_blocks.pop_back();
  return block;
}

}  // namespace

void SendQueue::append(std::span<const uint8_t> bytes) {
  const auto added_size = static_cast<uint32_t>(bytes.size());
  if (end_ + added_size > capacity_) {
    const uint32_t size = get_size();
    const uint32_t capacity = std::max(2 * size + added_size, kPooledCapacity);
    std::unique_ptr<uint8_t[]> storage = allocate_block(capacity);
    std::copy_n(get_data(), size, storage.get());
    release_storage();
    storage_ = std::move(storage);
    capacity_ = capacity;
    end_ = size;
  }
  std::ranges::copy(bytes, storage_.get() + end_);
  end_ += added_size;
}

void SendQueue::remove_prefix(uint32_t size) {
  begin_ += size;
  if (begin_ == end_) release_storage();
}

void SendQueue::release_storage() {
  if (capacity_ == kPooledCapacity && pooled_blocks.size() < kMaxPooledCount)
    pooled_blocks.push_back(std::move(storage_));
  *this = {};
}

void ReassemblyQueue::insert(uint32_t sequence, std::span<const uint8_t> bytes, bool has_fin) {
  constexpr size_t kMaxFragmentCount = 1024;
  if (fragments_.size() == kMaxFragmentCount) return;
  const auto position = std::ranges::partition_point(
      fragments_, [&](const Fragment& fragment) { return is_before(sequence, fragment.sequence); });
  if (position != fragments_.end() && position->sequence == sequence &&
      position->bytes.size() + position->has_fin >= bytes.size() + has_fin) {
    return;
  }
  fragments_.insert(position, {sequence, has_fin, {bytes.begin(), bytes.end()}});
}

bool ReassemblyQueue::pop_fragment(uint32_t sequence, Fragment& fragment) {
  if (fragments_.empty() || is_before(sequence, fragments_.back().sequence)) return false;
  fragment = std::move(fragments_.back());
  fragments_.pop_back();
  return true;
}

SequenceRange ReassemblyQueue::find_last_range() const {
  SequenceRange range{fragments_.front().sequence, fragments_.front().sequence};
  for (const Fragment& fragment : fragments_) {
    const uint32_t end = fragment.sequence + static_cast<uint32_t>(fragment.bytes.size() + fragment.has_fin);
    if (is_before(end, range.begin)) break;
    range = {fragment.sequence, is_before(range.end, end) ? end : range.end};
  }
  return range;
}

}  // namespace syntick::lab
