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
#include "server/loader/replay_memory.hpp"

namespace syntick {

std::span<const uint8_t> get_server_bpf_object();

namespace server {
namespace {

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

}  // namespace

Programs::Programs(const std::vector<Interface>& interfaces, Purpose purpose,
                   const directory::ForwardingProgram* forwarding)
    : cpu_count_(check_bpf_result(libbpf_num_possible_cpus(), "count the CPUs")),
      object_(get_server_bpf_object()) {
  std::set<std::string> reused_maps;
  for (const Interface& interface : interfaces) {
    attachments_.push_back({interface, purpose == Purpose::kServing ? open_steering_programs(interface.index)
                                                                    : std::vector<FileDescriptor>()});
    const std::vector<FileDescriptor>& old_programs = attachments_.back().old_programs;
    if (reused_maps.empty() && !old_programs.empty())
      reused_maps = object_.reuse_maps(old_programs.front().get());
  }
  check_bpf_result(bpf_map__set_max_entries(object_.get_map("counts"), cpu_count_ + 1),
                   "size the BPF counters");
  load_netfilter_modules();
  object_.set_constant(".rodata.conntrack", can_edit_conntrack_entries());
  object_.set_constant(SYNTICK_OWNER_SECTION, interfaces.front().index);
  const FileDescriptor shard_template = bpf::define_shards(object_, kTablesMapName);
  const FileDescriptor overflow_template = bpf::define_shards(object_, kOverflowMapName);
  const FileDescriptor directory_template = directory::define_maps(object_, forwarding);
  object_.load();

  state_ = object_.map_value<SharedState>(kStateMapName);
  settings_ = object_.map_value<Settings>("settings");
  map_tables(reused_maps, purpose);
  netfilter_ = std::make_unique<NetfilterSetup>(object_, *state_, purpose == Purpose::kHostCheck);
  key_histories_ = object_.map_value<KeyHistories>(kKeyHistoriesMapName);
  overflow_segments_ = map_zeroed_array<HeldSegments>(1);
  bpf::map_shards(object_.get_map_descriptor(kOverflowMapName), overflow_segments_.get(),
                  sizeof(HeldSegments), !reused_maps.contains(kOverflowMapName));
  // No instruction refers to these maps, so they would end with the process.
  for (const char* name : {kKeyHistoriesMapName, kOverflowMapName}) {
    check_bpf_result(bpf_prog_bind_map(get_steering_program(), object_.get_map_descriptor(name), nullptr),
                     "bind a map to the steering program");
  }
  drain_state_ = object_.map_value<DrainState>(kDrainMapName);
  check_bpf_result(
      bpf_prog_bind_map(get_injection_program(), object_.get_map_descriptor(kDrainMapName), nullptr),
      "bind the map that `drain` looks for");
  counts_ = std::static_pointer_cast<CpuCounts>(
      map_bpf_array(object_.get_map_descriptor("counts"), (cpu_count_ + 1) * sizeof(CpuCounts)));
  timespec jiffy{};
  clock_getres(CLOCK_MONOTONIC_COARSE, &jiffy);
  settings_->jiffy_us = jiffy.tv_nsec / 1000;
  settings_->cpu_count = cpu_count_;
  settings_->self_test.ignores_clients = purpose == Purpose::kHostCheck;
  for (size_t position = 0; position < interfaces.size(); ++position) {
    settings_->interfaces.indexes[position] = interfaces[position].index;
    settings_->interfaces.link_header_sizes[position] =
        get_link_type(interfaces[position]) == ARPHRD_ETHER ? kEthernetHeaderSize : 0;
  }
}

void Programs::map_tables(const std::set<std::string>& reused_maps, Purpose purpose) {
  ReplayMemory memory{generate_random_key()};
  if (reused_maps.empty() && purpose == Purpose::kServing) {
    if (std::optional<ReplayMemory> retained = find_retained_replay_memory()) memory = std::move(*retained);
  }
  if (!reused_maps.contains(kStateMapName)) state_->hash_key = memory.hash_key;
  tables_ = map_zeroed_array<AdmissionTables>(1);
  bpf::map_shards(object_.get_map_descriptor(kTablesMapName), tables_.get(), sizeof(AdmissionTables),
                  !reused_maps.contains(kTablesMapName), std::move(memory.shards));
}

void Programs::set_services(const ServiceSettings& services) {
  ServiceVersions& versions = settings_->service_versions;
  const uint32_t version = versions.version + 1;
  versions.settings[version % 2] = services;
  std::atomic_ref(versions.version).store(version);
}

void Programs::observe_replies(std::set<uint32_t> interface_indexes) {
  for (const Attachment& attachment : attachments_) interface_indexes.insert(attachment.interface.index);
  for (const uint32_t index : interface_indexes) {
    if (egress_indexes_.contains(index)) continue;
    attach_egress_program(index, object_.get_program_descriptor(kEgressProgramName));
    egress_indexes_.insert(index);
  }
}

void Programs::set_redirects(const std::map<uint32_t, Endpoint>& redirects) {
  if (redirects == redirects_) return;
  const int map = object_.get_map_descriptor(kRedirectMapName);
  for (const auto& [key, listener] : std::exchange(redirects_, redirects)) {
    if (!redirects.contains(key)) bpf_map_delete_elem(map, &key);
  }
  // Linux answers the SYNs of a port that does not fit.
  for (const auto& [key, listener] : redirects) bpf_map_update_elem(map, &key, &listener, BPF_ANY);
}

void Programs::attach_steering() {
  for (Attachment& attachment : attachments_) replace_steering(attachment);
  for (Attachment& attachment : attachments_) attachment.old_egress_programs.detach_programs();
}

void Programs::replace_steering(Attachment& attachment) const {
  const int program = get_steering_program();
  const uint32_t index = attachment.interface.index;
  std::vector<FileDescriptor>& old_programs = attachment.old_programs;
  const std::vector<uint32_t> ids = list_program_ids(index);
  const auto is_attached = [&](int descriptor) {
    return std::ranges::count(ids, get_program_id(descriptor)) != 0;
  };
  // `syntick server detach` may have run since the constructor.
  std::erase_if(old_programs,
                [&](const FileDescriptor& old_program) { return !is_attached(old_program.get()); });
  if (!is_attached(program)) {  // it is, if an earlier call failed on a later interface
    if (old_programs.empty()) return attach_first(index, program);
    replace_program(index, old_programs.back().get(), program);
  }
  for (const FileDescriptor& old_program : std::exchange(old_programs, {}))
    detach_program(index, old_program.get());
}

bool Programs::keep_steering_first(const Interface& interface) {
  const int program = get_steering_program();
  const std::vector<uint32_t> ids = list_program_ids(interface.index);
  const auto position = std::ranges::find(ids, get_program_id(program));
  if (position == ids.end()) return false;
  if (position != ids.begin()) {
    move_steering_first(interface.index);
    log_info("moved ahead of tcx program {} on interface {}", ids.front(), interface.name);
  }
  return true;
}

void Programs::move_steering_first(uint32_t interface_index) const {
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
  replace_program(interface_index, program, second_relay);
  attach_first(interface_index, head_relay);
  detach_program(interface_index, second_relay);
  replace_program(interface_index, head_relay, program);
}

std::vector<Interface> find_server_interfaces(const std::vector<std::string>& names) {
  std::vector<Interface> interfaces;
  for (const std::string& name : names) {
    Interface interface = find_server_interface(name);
    if (std::ranges::count(interfaces, interface.index, &Interface::index) != 0)
      throw InputError(
          fmt::format("interface '{}' is listed twice, perhaps by another name; remove one", name));
    interfaces.push_back(std::move(interface));
  }
  return interfaces;
}

void require_no_other_steering(const std::vector<Interface>& interfaces) {
  for (const Interface& other : list_steered_interfaces()) {
    if (std::ranges::count(interfaces, other.index, &Interface::index) != 0) continue;
    throw std::runtime_error(fmt::format(
        "an earlier server's programs are attached to interface {0}; add it to --interface, or run "
        "`syntick server detach --interface {0}`",
        other.name));
  }
}

std::shared_ptr<SharedState> map_program_state(int program) {
  BpfObject object(get_server_bpf_object());
  return object.reuse_maps(program).contains(kStateMapName) ? object.map_value<SharedState>(kStateMapName)
                                                            : nullptr;
}

}  // namespace server
}  // namespace syntick
