#include "server/loader/syn_observers.hpp"

#include <functional>
#include <system_error>
#include <utility>

#include "bpf/inspection.hpp"
#include "server/loader/attachment.hpp"

namespace syntick::server {
namespace {

constexpr char kEgressProgramName[] = "syntick_egress";
constexpr char kLoopbackProgramName[] = "syntick_proxied";
constexpr uint32_t kOrphanTimeoutS = 180;  // beyond the key lease

// Calls `operation`, unless its interface has been deleted meanwhile.
void ignore_missing_interface(const std::function<void()>& operation) try {
  operation();
} catch (const std::system_error& error) {
  if (error.code() != std::errc::no_such_device) throw;
}

bool is_program_of(const FileDescriptor& program, uint32_t service_interface_index) {
  const auto maps = open_program_maps(program.get());
  const auto section = maps.find(SYNTICK_OWNER_SECTION);
  const uint32_t key = 0;
  uint32_t index = 0;
  return section != maps.end() && bpf_map_lookup_elem(section->second.get(), &key, &index) == 0 &&
         index == service_interface_index;
}

}  // namespace

void SynObservers::observe_replies(const std::set<uint32_t>& interface_indexes) {
  if (!has_loopback_program_)
    attach_first(kLoopbackIndex, object_.get_program_descriptor(kLoopbackProgramName));
  has_loopback_program_ = true;
  for (const uint32_t index : interface_indexes) {
    if (egress_indexes_.contains(index)) continue;
    ignore_missing_interface(
        [&] { attach_first(index, object_.get_program_descriptor(kEgressProgramName), TcxHook::kEgress); });
    egress_indexes_.insert(index);
  }
}

void SynObservers::restore_sentinels() {
  for (const uint32_t kind : {kPlainSentinel, kTransparentSentinel}) {
    std::optional<Sentinel>& sentinel = sentinels_[kind];
    if (!sentinel || !sentinel->is_established()) {
      sentinel.emplace(object_.get_program_descriptor("syntick_accept"), kind == kTransparentSentinel,
                       kOrphanTimeoutS);
    }
    const uint32_t port = sentinel->get_port();
    check_bpf_result(bpf_map_update_elem(object_.get_map_descriptor(kSentinelMapName), &kind, &port, BPF_ANY),
                     "store a sentinel socket's port");
  }
}

AttachedSynObservers::AttachedSynObservers(uint32_t interface_index,
                                           const std::vector<FileDescriptor>& steering_programs) {
  for (const Interface& link : list_interfaces()) {
    ignore_missing_interface([&] {
      for (FileDescriptor& program : open_programs(link.index, TcxHook::kEgress, kEgressProgramName)) {
        if (is_program_of(program, interface_index))
          egress_programs_.emplace_back(link.index, std::move(program));
      }
    });
  }
  for (FileDescriptor& program : open_programs(kLoopbackIndex, TcxHook::kIngress, kLoopbackProgramName)) {
    if (is_program_of(program, interface_index)) loopback_programs_.push_back(std::move(program));
  }
  for (const FileDescriptor& program : steering_programs) {
    const auto maps = open_program_maps(program.get());
    const auto map = maps.find(kSentinelMapName);
    if (map == maps.end()) continue;
    for (uint32_t kind = 0, port = 0; bpf_map_lookup_elem(map->second.get(), &kind, &port) == 0; ++kind) {
      sentinel_ports_.push_back(port);
    }
  }
}

void AttachedSynObservers::remove() {
  for (const auto& entry : std::exchange(egress_programs_, {})) {
    ignore_missing_interface([&] { detach_program(entry.first, entry.second.get(), TcxHook::kEgress); });
  }
  for (const FileDescriptor& program : std::exchange(loopback_programs_, {}))
    detach_program(kLoopbackIndex, program.get());
  for (const uint16_t port : std::exchange(sentinel_ports_, {})) destroy_sentinel(port);
}

}  // namespace syntick::server
