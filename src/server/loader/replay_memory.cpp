#include "server/loader/replay_memory.hpp"

#include <netinet/in.h>

#include <set>

#include "base/system_call.hpp"
#include "base/tcp_sockets.hpp"
#include "bpf/inspection.hpp"
#include "bpf/sharded_map.hpp"

namespace syntick::server {
namespace {

// The socket's filter, which drops every segment. Its first map has the hash key, and the others are the
// shards.
constexpr char kRetainerName[] = "syntick_replays";
constexpr uint32_t kReplayShardCount = kReplayBucketCount * sizeof(ReplayBucket) / sizeof(bpf::Shard);
static_assert(offsetof(AdmissionTables, replay_buckets) == 0);

// The socket is connected to itself, so its FIN is never acknowledged. Its mark is its filter's program id.
void create_orphan(int filter_program, uint32_t lifetime_s) {
  const FileDescriptor orphan(
      check_system_call(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "cannot create a socket"));
  set_socket_option(orphan.get(), SOL_SOCKET, SO_ATTACH_BPF, filter_program);
  set_socket_option(orphan.get(), IPPROTO_TCP, TCP_USER_TIMEOUT, lifetime_s * 1000);
  sockaddr_in endpoint{AF_INET, 0, {htonl(INADDR_LOOPBACK)}, {}};
  auto* address = reinterpret_cast<sockaddr*>(&endpoint);
  socklen_t size = sizeof(endpoint);
  check_system_call(bind(orphan.get(), address, size), "cannot bind a socket to 127.0.0.1");
  check_system_call(getsockname(orphan.get(), address, &size), "cannot read a socket's port");
  set_socket_option(orphan.get(), IPPROTO_TCP, TCP_REPAIR,
                    TCP_REPAIR_ON);  // a firewall could drop a handshake
  check_system_call(connect(orphan.get(), address, size), "cannot connect a socket to 127.0.0.1");
  // With a zero send window the FIN is never sent, and Linux aborts the orphan after 5 minutes.
  set_socket_option(orphan.get(), IPPROTO_TCP, TCP_REPAIR_WINDOW, tcp_repair_window{0, 1024, 1024, 1024, 0});
  set_socket_option(orphan.get(), IPPROTO_TCP, TCP_REPAIR, TCP_REPAIR_OFF_NO_WP);
  set_socket_option(orphan.get(), SOL_SOCKET, SO_MARK, get_program_id(filter_program));
}

// Highest first. Only CAP_NET_ADMIN or CAP_NET_RAW can set a mark.
std::set<uint32_t, std::greater<>> list_orphan_marks() {
  std::set<uint32_t, std::greater<>> marks;
  visit_tcp_sockets(1U << TCP_FIN_WAIT1, false, [&](const Flow& flow, const nlmsghdr& reply) {
    const nlattr* mark = parse_attributes(reply, sizeof(inet_diag_msg))[INET_DIAG_MARK];
    if (mark != nullptr && flow == flow.get_reverse()) marks.insert(mnl_attr_get_u32(mark));
  });
  return marks;
}

}  // namespace

void retain_replay_memory(int steering_program, const SipKey& hash_key, uint32_t duration_s) {
  constexpr bpf_insn kInstructions[] = {{BPF_ALU64 | BPF_MOV, BPF_REG_0, 0, 0, 0},
                                        {BPF_JMP | BPF_EXIT, 0, 0, 0, 0}};
  const FileDescriptor retainer(
      check_bpf_result(bpf_prog_load(BPF_PROG_TYPE_SOCKET_FILTER, kRetainerName, "MIT", kInstructions,
                                     std::size(kInstructions), nullptr),
                       "load a socket filter"));
  const auto bind_map = [&](const FileDescriptor& map) {
    check_bpf_result(bpf_prog_bind_map(retainer.get(), map.get(), nullptr), "retain the replay memory");
  };
  const uint32_t key = 0;
  const FileDescriptor key_map(check_bpf_result(
      bpf_map_create(BPF_MAP_TYPE_ARRAY, "hash_key", sizeof(key), sizeof(hash_key), 1, nullptr),
      "create a BPF map"));
  check_bpf_result(bpf_map_update_elem(key_map.get(), &key, &hash_key, BPF_ANY), "store the hash key");
  bind_map(key_map);
  const auto maps = open_program_maps(steering_program);
  for (uint32_t index = 0; index < kReplayShardCount; ++index)
    bind_map(bpf::open_shard(maps.at(kTablesMapName).get(), index));
  create_orphan(retainer.get(), duration_s);
}

std::optional<ReplayMemory> find_retained_replay_memory() {
  for (const uint32_t id : list_orphan_marks()) {
    const int descriptor = bpf_prog_get_fd_by_id(id);
    if (descriptor < 0) continue;
    const FileDescriptor retainer(descriptor);
    if (std::string_view(get_object_info<bpf_prog_info>(descriptor).name) != kRetainerName) continue;
    ReplayMemory memory{.shards = list_program_maps(descriptor)};
    const uint32_t key = 0;
    check_bpf_result(bpf_map_lookup_elem(memory.shards.at(0).get(), &key, &memory.hash_key),
                     "read the hash key");
    memory.shards.erase(memory.shards.begin());
    return memory;
  }
  return std::nullopt;
}

}  // namespace syntick::server
