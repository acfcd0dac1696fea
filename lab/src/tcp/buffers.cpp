#include "tcp/buffers.hpp"

#include <algorithm>

#include "packet/segment.hpp"

namespace syntick::lab {

void SendQueue::append(std::span<const uint8_t> bytes) {
  const auto added_size = static_cast<uint32_t>(bytes.size());
  if (end_ + added_size > capacity_) {
    const uint32_t size = get_size();
    capacity_ = 2 * size + added_size;
    auto storage = std::make_unique_for_overwrite<uint8_t[]>(capacity_);
    std::copy_n(get_data(), size, storage.get());
    storage_ = std::move(storage);
    begin_ = 0;
    end_ = size;
  }
  std::ranges::copy(bytes, storage_.get() + end_);
  end_ += added_size;
}

void SendQueue::remove_prefix(uint32_t size) {
  begin_ += size;
  if (begin_ == end_) *this = {};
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

}  // namespace syntick::lab
