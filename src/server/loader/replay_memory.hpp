// Gives all interfaces of a network namespace one replay set, and keeps it for a while after a detach. Each
// program that holds its shards also holds a small map that describes them, which others find by its name.
#pragma once

#include <optional>
#include <vector>

#include "base/file_descriptor.hpp"
#include "server/abi/state.hpp"

namespace syntick::server {

struct ReplayMemory {
  SipKey hash_key{};
  std::vector<FileDescriptor> shards{};  // the first ones of AdmissionTables
};

// `tables_map` is the ShardedMap of AdmissionTables. Requires CAP_SYS_ADMIN, like everything here.
ReplayMemory open_replay_memory(const SipKey& hash_key, int tables_map);

// The describing map. It ends with this object, or with the program given to publish_memory().
class ReplayRegistration {
 public:
  ReplayRegistration();

  // The newest memory that is published in this namespace. Waits for earlier registrations to publish theirs,
  // so that only one of two simultaneous starts finds none, and throws if that takes too long. Skips one with
  // `excluded_key`.
  std::optional<ReplayMemory> find_memory(const std::optional<SipKey>& excluded_key = std::nullopt) const;
  // `program` must hold the shards.
  void publish_memory(const ReplayMemory& memory, int program) const;

 private:
  FileDescriptor map_;
  uint64_t namespace_cookie_;
};

// Keeps `memory` published for `duration_s`, after which Linux frees it without any process.
void retain_replay_memory(const ReplayMemory& memory, uint32_t duration_s);

}  // namespace syntick::server
