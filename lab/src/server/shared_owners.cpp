#include "server/shared_owners.hpp"

#include <algorithm>

#include "control/shared_file.hpp"
#include "router/ecmp.hpp"

namespace syntick::lab {
namespace {

constexpr uint64_t kOwnerIndexMask = SharedOwners::kMaxServerCount - 1;

}  // namespace

// At two entries for each bucket, one in 10^10 overflows.
SharedOwners::SharedOwners(const std::string& path, uint32_t capacity, uint32_t own_index,
                           const Endpoint& own_tunnel)
    : bucket_count_(capacity / 2 + 1),
      own_index_(own_index),
      buckets_(map_shared_file<Bucket>(path, bucket_count_)),
      tunnels_(map_shared_file<Endpoint>(path + ".tunnels", kMaxServerCount)) {
  tunnels_[own_index] = own_tunnel;
}

SharedOwners::Bucket& SharedOwners::get_bucket(uint64_t hash) const {
  return buckets_[scale_to_range(static_cast<uint32_t>(mix_bits(hash)), bucket_count_)];
}

std::optional<Endpoint> SharedOwners::find_other_owner(const Flow& flow) const {
  const uint64_t hash = hash_tuple(flow);
  for (const uint64_t entry : get_bucket(hash)) {
    const auto index = static_cast<uint32_t>(entry & kOwnerIndexMask);
    if ((entry ^ hash) <= kOwnerIndexMask && index != own_index_) return tunnels_[index];
  }
  return std::nullopt;
}

// Of two servers that write and then read, at least one sees the other.
bool SharedOwners::claim_flow(const Flow& flow) {
  release_flow(flow);  // a claim from before a restart
  const uint64_t hash = hash_tuple(flow);
  for (std::atomic<uint64_t>& slot : get_bucket(hash)) {
    if (uint64_t empty = 0; slot.compare_exchange_strong(empty, (hash & ~kOwnerIndexMask) | own_index_))
      break;
  }
  if (!find_other_owner(flow)) return true;
  release_flow(flow);
  return false;
}

void SharedOwners::release_flow(const Flow& flow) {
  const uint64_t hash = hash_tuple(flow);
  for (std::atomic<uint64_t>& slot : get_bucket(hash)) {
    if (slot == ((hash & ~kOwnerIndexMask) | own_index_)) slot = 0;
  }
}

bool SharedOwners::is_server(const Endpoint& tunnel) const {
  return std::count(tunnels_.get(), tunnels_.get() + kMaxServerCount, tunnel) != 0;
}

}  // namespace syntick::lab
