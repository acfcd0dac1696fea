#include "server/loader/programs.hpp"

#include <bpf/libbpf.h>
#include <net/if_arp.h>

#include <algorithm>

#include "admission/random_key.hpp"
#include "base/errors.hpp"
#include "base/link.hpp"
#include "base/log.hpp"
#include "base/mapped_memory.hpp"
#include "bpf/inspection.hpp"
#include "bpf/sharded_map.hpp"
#include "packet/ethernet.hpp"
#include "server/loader/netfilter_modules.hpp"

namespace syntick {

std::span<const uint8_t> get_server_bpf_object();

namespace server {

Programs::Programs(const Interface& interface, Purpose purpose)
    : interface_(interface),
      cpu_count_(check_bpf_result(libbpf_num_possible_cpus(), "count the CPUs")),
      object_(get_server_bpf_object()),
      old_programs_(purpose == Purpose::kServing ? open_steering_programs(interface.index)
                                                 : std::vector<FileDescriptor>()) {
  const std::set<std::string> reused_maps =
      old_programs_.empty() ? std::set<std::string>() : object_.reuse_maps(old_programs_.front().get());
  check_bpf_result(bpf_map__set_max_entries(object_.get_map("counts"), cpu_count_ + 1),
                   "size the BPF counters");
  load_netfilter_modules();
  object_.set_constant(".rodata.conntrack", can_edit_conntrack_entries());
  object_.set_constant(SYNTICK_OWNER_SECTION, interface.index);
  const FileDescriptor shard_template = bpf::define_shards(object_, kTablesMapName);
  const FileDescriptor overflow_template = bpf::define_shards(object_, kOverflowMapName);
  const FileDescriptor linked_template = bpf::define_shards(object_, kLinkedReplayMapName);
  object_.load();

  state_ = object_.map_value<SharedState>(kStateMapName);
  settings_ = object_.map_value<Settings>("settings");
  map_tables(reused_maps, purpose);
  key_histories_ = object_.map_value<KeyHistories>(kKeyHistoriesMapName);
  overflow_segments_ = map_zeroed_array<HeldSegments>(1);
  bpf::map_shards(object_.get_map_descriptor(kOverflowMapName), overflow_segments_.get(),
                  sizeof(HeldSegments), !reused_maps.contains(kOverflowMapName));
  // No instruction refers to these maps, so they would end with the process.
  for (const char* name : {kKeyHistoriesMapName, kOverflowMapName}) {
    check_bpf_result(bpf_prog_bind_map(get_steering_program(), object_.get_map_descriptor(name), nullptr),
                     "bind a map to the steering program");
  }
  counts_ = std::static_pointer_cast<CpuCounts>(
      map_bpf_array(object_.get_map_descriptor("counts"), (cpu_count_ + 1) * sizeof(CpuCounts)));
  timespec jiffy{};
  clock_getres(CLOCK_MONOTONIC_COARSE, &jiffy);
  settings_->jiffy_us = jiffy.tv_nsec / 1000;
  settings_->cpu_count = cpu_count_;
  settings_->self_test.ignores_clients = purpose == Purpose::kHostCheck;
  settings_->interface_index = interface.index;
  settings_->link_header_size = get_link_type(interface) == ARPHRD_ETHER ? kEthernetHeaderSize : 0;
}

void Programs::map_tables(const std::set<std::string>& reused_maps, Purpose purpose) {
  const bool has_hash_key = reused_maps.contains(kStateMapName);
  const bool has_tables = reused_maps.contains(kTablesMapName);
  std::optional<ReplayRegistration> registration;
  if (purpose == Purpose::kServing) registration.emplace();
  const bool is_first_start = !has_hash_key && !has_tables;
  std::optional<ReplayMemory> shared =
      registration && is_first_start ? registration->find_memory() : std::nullopt;
  const bool is_only_memory = is_first_start && !shared;
  ReplayMemory memory = std::move(shared).value_or(ReplayMemory{generate_random_key()});
  if (!has_hash_key) state_->hash_key = memory.hash_key;
  const int tables_map = object_.get_map_descriptor(kTablesMapName);
  tables_ = map_zeroed_array<AdmissionTables>(1);
  bpf::map_shards(tables_map, tables_.get(), sizeof(AdmissionTables), !has_tables, std::move(memory.shards));
  if (!registration) return;
  // Sets with different keys cannot be merged.
  std::optional<ReplayMemory> linked = is_only_memory ? std::nullopt : registration->find_memory();
  const bool is_common_memory = !linked || linked->hash_key == state_->hash_key;
  // A detach may have retained an upgraded interface's private set, which must not become the common one.
  if (linked && is_common_memory) linked = registration->find_memory(state_->hash_key);
  if (linked) {
    bpf::store_shards(object_.get_map_descriptor(kLinkedReplayMapName), linked->shards.size(),
                      linked->shards);
    settings_->linked_hash_key = linked->hash_key;
    settings_->has_linked_replay_set = true;
  }
  registration->publish_memory(
      linked && !is_common_memory ? std::move(*linked) : open_replay_memory(state_->hash_key, tables_map),
      get_steering_program());
}

void Programs::set_services(const ServiceSettings& services) {
  const uint32_t version = settings_->service_version + 1;
  settings_->service_settings[version % 2] = services;
  std::atomic_ref(settings_->service_version).store(version);
}

void Programs::attach_steering() {
  const int program = get_steering_program();
  observers_.restore_sentinels();
  // `syntick server detach` may have run since the constructor.
  const std::vector<uint32_t> ids = list_program_ids(interface_.index);
  std::erase_if(old_programs_, [&](const FileDescriptor& old_program) {
    return std::ranges::count(ids, get_object_info<bpf_prog_info>(old_program.get()).id) == 0;
  });
  if (old_programs_.empty()) {
    attach_first(interface_.index, program);
  } else {
    replace_program(interface_.index, old_programs_.back().get(), program);
    old_programs_.pop_back();
  }
  for (const FileDescriptor& old_program : std::exchange(old_programs_, {})) {
    detach_program(interface_.index, old_program.get());
  }
  old_observers_.remove();
}

bool Programs::keep_steering_first() {
  const int program = get_steering_program();
  const std::vector<uint32_t> ids = list_program_ids(interface_.index);
  const auto position = std::ranges::find(ids, get_object_info<bpf_prog_info>(program).id);
  if (position == ids.end()) return false;
  observers_.restore_sentinels();
  if (position != ids.begin()) {
    move_steering_first();
    log_info("moved ahead of tcx program {} on interface {}", ids.front(), interface_.name);
  }
  return true;
}

void Programs::move_steering_first() const {
  const int program = get_steering_program();
  const int head_relay = object_.get_program_descriptor("syntick_steer_head");
  const int second_relay = object_.get_program_descriptor("syntick_steer_2");
  const auto store_value = [&](const char* map_name, const void* value) {
    const uint32_t key = 0;
    check_bpf_result(bpf_map_update_elem(object_.get_map_descriptor(map_name), &key, value, BPF_ANY),
                     "configure the relay programs");
  };
  store_value("relay_target", &program);
  store_value("has_head_relay", std::vector<uint64_t>(cpu_count_).data());
  // If this process dies during the move, the next one finds the maps on the relays.
  for (bpf_map* map = nullptr; (map = bpf_object__next_map(object_.get_handle(), map)) != nullptr;) {
    for (const int relay : {head_relay, second_relay})
      check_bpf_result(bpf_prog_bind_map(relay, bpf_map__fd(map), nullptr), "bind a map to a relay program");
  }
  replace_program(interface_.index, program, second_relay);
  attach_first(interface_.index, head_relay);
  detach_program(interface_.index, second_relay);
  replace_program(interface_.index, head_relay, program);
}

Interface find_server_interface(const std::string& name) {
  constexpr uint16_t kLinkTypes[] = {ARPHRD_ETHER,   ARPHRD_NONE, ARPHRD_TUNNEL,
                                     ARPHRD_TUNNEL6, ARPHRD_SIT,  ARPHRD_RAWIP};
  Interface interface = find_any_interface(name);
  if (std::ranges::count(kLinkTypes, get_link_type(interface)) == 0) {
    throw InputError(
        fmt::format("interface '{}' has the unsupported link type {}; set --interface to the Ethernet, TUN, "
                    "WireGuard or IP-in-IP device that receives the services' packets",
                    name, get_link_type(interface)));
  }
  // Its packets keep an Ethernet header, and a requeued one would fail its policy.
  if (read_link(interface.index).kind == "xfrm") {
    throw InputError(
        fmt::format("interface '{}' is an xfrm interface, on which no cookie opens a connection; end the "
                    "IPsec tunnel on another host",
                    name));
  }
  return interface;
}

std::shared_ptr<SharedState> map_program_state(int program) {
  BpfObject object(get_server_bpf_object());
  return object.reuse_maps(program).contains(kStateMapName) ? object.map_value<SharedState>(kStateMapName)
                                                            : nullptr;
}

std::optional<ReplayMemory> open_program_replay_memory(int program) {
  BpfObject object(get_server_bpf_object());
  const std::set<std::string> maps = object.reuse_maps(program);
  if (!maps.contains(kStateMapName) || !maps.contains(kTablesMapName)) return std::nullopt;
  return open_replay_memory(object.map_value<SharedState>(kStateMapName)->hash_key,
                            object.get_map_descriptor(kTablesMapName));
}

}  // namespace server
}  // namespace syntick
