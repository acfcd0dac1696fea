#include "server/loader/replay_memory.hpp"

#include <sys/socket.h>

#include <map>
#include <ranges>
#include <string_view>

#include "base/clock.hpp"
#include "base/system_call.hpp"
#include "bpf/inspection.hpp"
#include "bpf/sharded_map.hpp"
#include "server/loader/sentinel.hpp"

namespace syntick::server {
namespace {

// The number changes with Description, ReplayBucket or the fingerprints.
constexpr char kDescriptionMapName[] = "syntick_replay1";
constexpr uint32_t kReplayShardCount = kReplayBucketCount * sizeof(ReplayBucket) / sizeof(bpf::Shard);
static_assert(offsetof(AdmissionTables, replay_buckets) == 0);

struct Description {
  uint64_t namespace_cookie = 0;
  SipKey hash_key{};
  uint32_t shard_ids[kReplayShardCount]{};  // zeros until it is published
};

uint64_t get_namespace_cookie() {
  const FileDescriptor any_socket(
      check_system_call(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0), "cannot create a socket"));
  uint64_t cookie = 0;
  socklen_t size = sizeof(cookie);
  check_system_call(getsockopt(any_socket.get(), SOL_SOCKET, SO_NETNS_COOKIE, &cookie, &size),
                    "cannot identify the network namespace");
  return cookie;
}

void store_description(int map, const Description& description) {
  check_bpf_result(bpf_map_update_elem(map, nullptr, &description, BPF_EXIST), "describe the replay memory");
}

// By map ID, which follows the order of their creation. A map that is still empty may be of any namespace.
std::map<uint32_t, Description> list_descriptions(uint64_t namespace_cookie) {
  std::map<uint32_t, Description> descriptions;
  for (uint32_t id = 0; bpf_map_get_next_id(id, &id) == 0;) {
    const int descriptor = bpf_map_get_fd_by_id(id);
    if (descriptor < 0) continue;
    const FileDescriptor map(descriptor);
    const auto info = get_object_info<bpf_map_info>(map.get());
    Description description;
    if (info.type == BPF_MAP_TYPE_STACK && std::string_view(info.name) == kDescriptionMapName &&
        info.value_size == sizeof(description) &&
        (bpf_map_lookup_elem(map.get(), nullptr, &description) == -ENOENT ||
         description.namespace_cookie == namespace_cookie)) {
      descriptions[id] = description;
    }
  }
  return descriptions;
}

// Nothing if it is not published yet, or has just been freed.
std::optional<ReplayMemory> open_described_memory(const Description& description) {
  ReplayMemory memory{description.hash_key};
  for (const uint32_t id : description.shard_ids) {
    const int shard = bpf_map_get_fd_by_id(id);
    if (shard == -ENOENT) return std::nullopt;
    memory.shards.emplace_back(check_bpf_result(shard, "open a shard of the replay memory"));
  }
  return memory;
}

// A socket filter that drops every packet.
FileDescriptor load_retaining_program() {
  constexpr bpf_insn kInstructions[] = {{BPF_ALU64 | BPF_MOV, BPF_REG_0, 0, 0, 0},
                                        {BPF_JMP | BPF_EXIT, 0, 0, 0, 0}};
  return FileDescriptor(check_bpf_result(bpf_prog_load(BPF_PROG_TYPE_SOCKET_FILTER, "syntick_retain", "MIT",
                                                       kInstructions, std::size(kInstructions), nullptr),
                                         "load a socket filter"));
}

}  // namespace

ReplayMemory open_replay_memory(const SipKey& hash_key, int tables_map) {
  ReplayMemory memory{hash_key};
  for (uint32_t index = 0; index < kReplayShardCount; ++index)
    memory.shards.push_back(bpf::open_shard(tables_map, index));
  return memory;
}

// Unlike an array, a stack is updated atomically, and no unprivileged user can create one.
ReplayRegistration::ReplayRegistration()
    : map_(check_bpf_result(
          bpf_map_create(BPF_MAP_TYPE_STACK, kDescriptionMapName, 0, sizeof(Description), 1, nullptr),
          "register the replay memory")),
      namespace_cookie_(get_namespace_cookie()) {
  store_description(map_.get(), {namespace_cookie_});
}

std::optional<ReplayMemory> ReplayRegistration::find_memory(const std::optional<SipKey>& excluded_key) const {
  constexpr int64_t kTimeoutMs = 20'000;
  constexpr int64_t kRetryIntervalMs = 20;
  const uint32_t own_id = get_object_info<bpf_map_info>(map_.get()).id;
  for (const int64_t end_ms = get_boot_time_ms() + kTimeoutMs;; sleep_ms(kRetryIntervalMs)) {
    bool must_wait = false;
    for (const auto& [id, description] : list_descriptions(namespace_cookie_) | std::views::reverse) {
      if (description.hash_key == excluded_key) continue;
      if (std::optional<ReplayMemory> memory = open_described_memory(description)) return memory;
      must_wait |= id < own_id && description.shard_ids[0] == 0;
    }
    if (!must_wait) return std::nullopt;
    if (get_boot_time_ms() >= end_ms)
      throw std::runtime_error("another `syntick server` process is stuck in its start; resume or stop it");
  }
}

void ReplayRegistration::publish_memory(const ReplayMemory& memory, int program) const {
  Description description{namespace_cookie_, memory.hash_key};
  for (uint32_t index = 0; index < kReplayShardCount; ++index)
    description.shard_ids[index] = get_object_info<bpf_map_info>(memory.shards[index].get()).id;
  store_description(map_.get(), description);
  check_bpf_result(bpf_prog_bind_map(program, map_.get(), nullptr), "publish the replay memory");
}

void retain_replay_memory(const ReplayMemory& memory, uint32_t duration_s) {
  const FileDescriptor program = load_retaining_program();
  const auto retain_memory = [&](const ReplayMemory& retained, const ReplayRegistration& registration) {
    for (const FileDescriptor& shard : retained.shards)
      check_bpf_result(bpf_prog_bind_map(program.get(), shard.get(), nullptr), "retain the replay memory");
    registration.publish_memory(retained, program.get());
  };
  // The newest description must remain that of the set that all interfaces share.
  const ReplayRegistration own_registration;
  const ReplayRegistration common_registration;
  for (const auto& [id, description] : list_descriptions(get_namespace_cookie()) | std::views::reverse) {
    const std::optional<ReplayMemory> common = open_described_memory(description);
    if (!common) continue;
    if (common->hash_key != memory.hash_key) retain_memory(*common, common_registration);
    break;
  }
  retain_memory(memory, own_registration);
  const Sentinel orphan(program.get(), false, duration_s);
}

}  // namespace syntick::server
