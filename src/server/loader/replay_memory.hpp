// Keeps the replay set after a detach, for as long as the next start would accept its cookies. A closed
// socket holds it, because Linux frees that on time without any process. Requires CAP_SYS_ADMIN.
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

void retain_replay_memory(int steering_program, const SipKey& hash_key, uint32_t duration_s);
// The newest of this network namespace.
std::optional<ReplayMemory> find_retained_replay_memory();

}  // namespace syntick::server
