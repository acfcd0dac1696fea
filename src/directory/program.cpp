#include "directory/program.hpp"

#include <bpf/libbpf.h>

#include <algorithm>
#include <atomic>
#include <numeric>

#include "admission/random_key.hpp"
#include "base/interface.hpp"
#include "base/mapped_memory.hpp"
#include "bpf/inspection.hpp"
#include "bpf/sharded_map.hpp"
#include "bpf/tcx.hpp"
#include "directory/session_table.hpp"

namespace syntick {

std::span<const uint8_t> get_forwarding_bpf_object();

namespace directory {
namespace {

constexpr const char* kSharedMapNames[] = {"dir_state",       "dir_table",  "dir_openings", "dir_arrivals",
                                           "dir_completions", "dir_grants", "dir_owners",   "dir_counts"};
constexpr uint32_t kBucketsPerShard = sizeof(bpf::Shard) / sizeof(Bucket);

// By interface index.
std::multimap<uint32_t, FileDescriptor> open_attached_programs() {
  std::multimap<uint32_t, FileDescriptor> programs;
  for (const Interface& interface : list_interfaces()) {
    try {
      for (FileDescriptor& program : open_programs(interface.index, TcxHook::kIngress, "syntick_forward"))
        programs.emplace(interface.index, std::move(program));
    } catch (const std::system_error& error) {
      if (error.code() != std::errc::no_such_device) throw;
    }
  }
  return programs;
}

std::shared_ptr<Bucket[]> map_table(const std::vector<FileDescriptor>& shards) {
  const std::shared_ptr<Bucket[]> table = map_zeroed_array<Bucket>(shards.size() * kBucketsPerShard);
  for (size_t index = 0; index < shards.size(); ++index)
    bpf::map_at_address(shards[index].get(), table.get() + index * kBucketsPerShard, sizeof(bpf::Shard));
  return table;
}

std::vector<FileDescriptor> open_shards(const BpfObject& object, const DirectoryState& state) {
  std::vector<FileDescriptor> shards;
  for (uint32_t index = 0; index < (state.bucket_mask + 1) / kBucketsPerShard; ++index)
    shards.push_back(bpf::open_shard(object.get_map_descriptor("dir_table"), index));
  return shards;
}

// Until the feeds have filled the new table, moved sessions stall and nothing is reset.
std::vector<FileDescriptor> replace_shards(int table_map, uint32_t shard_count, DirectoryState& state) {
  state.complete_until_ms = 0;
  std::vector<FileDescriptor> shards;
  bpf::store_shards(table_map, shard_count, shards);
  const uint32_t old_count =
      (std::exchange(state.bucket_mask, shard_count * kBucketsPerShard - 1) + 1) / kBucketsPerShard;
  for (uint32_t index = shard_count; index < old_count; ++index) bpf_map_delete_elem(table_map, &index);
  return shards;
}

}  // namespace

ForwardingProgram::ForwardingProgram(uint32_t table_size_mib) : object_(get_forwarding_bpf_object()) {
  const auto old_programs = open_attached_programs();
  const std::set<std::string> reused_maps =
      old_programs.empty() ? std::set<std::string>() : object_.reuse_maps(old_programs.begin()->second.get());
  const FileDescriptor shard_template = bpf::define_shards(object_, "dir_table");
  object_.load();
  // The next process finds the maps here, also those that only the steering program uses.
  for (const char* name : kSharedMapNames) {
    check_bpf_result(bpf_prog_bind_map(get_descriptor(), object_.get_map_descriptor(name), nullptr),
                     "bind a map to the forwarding program");
  }
  state_ = object_.map_value<DirectoryState>("dir_state");
  if (!reused_maps.contains("dir_state")) {
    state_->hash_key = generate_random_key();
    state_->tunnel_keys[0] = state_->tunnel_keys[1] = generate_random_key();
  }
  const uint32_t bucket_count = (size_t{table_size_mib} << 20) / sizeof(Bucket);
  table_ = map_table(reused_maps.contains("dir_table") && state_->bucket_mask + 1 == bucket_count
                         ? open_shards(object_, *state_)
                         : replace_shards(object_.get_map_descriptor("dir_table"),
                                          bucket_count / kBucketsPerShard, *state_));
  buckets_ = {table_.get(), bucket_count};
  for (const auto& [interface_index, old_program] : old_programs) {
    if (interface_indexes_.insert(interface_index).second) {
      replace_program(interface_index, old_program.get(), get_descriptor());
    } else {
      detach_program(interface_index, old_program.get());
    }
  }
}

bool ForwardingProgram::update_attachments(const std::map<uint32_t, int>& steering_programs,
                                           const std::set<uint32_t>& peer_interfaces) {
  const auto get_id = [](int program) { return get_object_info<bpf_prog_info>(program).id; };
  const uint32_t own_id = get_id(get_descriptor());
  bool has_every_steering_program = true;
  for (const auto& [interface_index, steering_program] : steering_programs) {
    const std::vector<uint32_t> ids = list_program_ids(interface_index);
    const auto steering = std::ranges::find(ids, get_id(steering_program));
    has_every_steering_program &= steering != ids.end();
    if (steering == ids.end() || (steering + 1 != ids.end() && steering[1] == own_id)) continue;
    detach_program(interface_index, get_descriptor());
    attach_after(interface_index, get_descriptor(), steering_program);
    interface_indexes_.insert(interface_index);
  }
  for (const uint32_t interface_index : peer_interfaces) {
    if (steering_programs.contains(interface_index) ||
        std::ranges::count(list_program_ids(interface_index), own_id) != 0)
      continue;
    attach_first(interface_index, get_descriptor());
    interface_indexes_.insert(interface_index);
  }
  return has_every_steering_program;
}

void ForwardingProgram::detach_everywhere() {
  while (!interface_indexes_.empty())
    detach_program(interface_indexes_.extract(interface_indexes_.begin()).value(), get_descriptor());
}

uint64_t ForwardingProgram::get_packet_count(PacketEvent event) const {
  return sum_per_cpu_counter(object_.get_map_descriptor("dir_counts"), static_cast<uint32_t>(event));
}

FileDescriptor define_maps(BpfObject& object, const ForwardingProgram* program) {
  if (program != nullptr) {
    for (const char* name : kSharedMapNames) object.reuse_map(name, program->get_map_descriptor(name));
    return {};
  }
  check_bpf_result(bpf_map__set_max_entries(object.get_map("dir_openings"), getpagesize()), "size a BPF map");
  for (const char* name : {"dir_arrivals", "dir_completions", "dir_grants", "dir_owners"})
    check_bpf_result(bpf_map__set_max_entries(object.get_map(name), 1), "size a BPF map");
  return bpf::define_shards(object, "dir_table");
}

void require_no_moved_sessions() {
  const auto programs = open_attached_programs();
  if (programs.empty()) return;
  BpfObject object(get_forwarding_bpf_object());
  const std::set<std::string> maps = object.reuse_maps(programs.begin()->second.get());
  if (!maps.contains("dir_state") || !maps.contains("dir_table"))
    throw std::runtime_error(
        "the forwarding program is from another version; restart `syntick server`, or pass --force");
  const std::vector<FileDescriptor> shards =
      open_shards(object, *object.map_value<DirectoryState>("dir_state"));
  const auto counts = count_moved_sessions({map_table(shards).get(), shards.size() * kBucketsPerShard});
  if (const uint64_t count = std::reduce(counts.begin(), counts.end(), uint64_t{0}); count != 0) {
    throw std::runtime_error(
        fmt::format("not detached: {} moved sessions depend on this server's forwarding; wait until they "
                    "end, or pass --force",
                    count));
  }
}

void remove_attached_program() {
  for (const auto& [interface_index, program] : open_attached_programs()) {
    BpfObject object(get_forwarding_bpf_object());
    if (object.reuse_maps(program.get()).contains("dir_state"))
      std::atomic_ref(object.map_value<DirectoryState>("dir_state")->is_enabled).store(0);
    detach_program(interface_index, program.get());
  }
}

}  // namespace directory
}  // namespace syntick
