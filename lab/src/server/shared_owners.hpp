// Which simulated server has each session, in memory that one machine's servers share. It models a session
// directory without lag, so it shows what forwarding achieves, and nothing of the product's protocol.
#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <optional>
#include <string>

#include "packet/address.hpp"

namespace syntick::lab {

class SharedOwners {
 public:
  static constexpr uint32_t kMaxServerCount = 4096;

  // All servers must give the same `path` and `capacity`, which is the most sessions of the whole fleet.
  SharedOwners(const std::string& path, uint32_t capacity, uint32_t own_index, const Endpoint& own_tunnel);

  // The tunnel of another server that has claimed `flow`.
  std::optional<Endpoint> find_other_owner(const Flow& flow) const;
  // False if another server has claimed `flow`, or does so at the same time.
  bool claim_flow(const Flow& flow);
  void release_flow(const Flow& flow);
  bool is_server(const Endpoint& tunnel) const;

 private:
  // An entry is 0, or the flow's hash with the owner's index in the lowest bits.
  using Bucket = std::array<std::atomic<uint64_t>, 16>;

  Bucket& get_bucket(uint64_t hash) const;

  uint32_t bucket_count_;
  uint32_t own_index_;
  std::shared_ptr<Bucket[]> buckets_;
  std::shared_ptr<Endpoint[]> tunnels_;  // by server; written before its first claim
};

}  // namespace syntick::lab
