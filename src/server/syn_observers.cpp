#include "server/syn_observers.hpp"

#include <utility>

#include "bpf/inspection.hpp"
#include "server/attachment.hpp"

namespace syntick::server {
namespace {

constexpr char kEgressProgramName[] = "syntick_egress";
constexpr uint32_t kLeaseMarginS = 120;  // a lease ends with a whole slot

}  // namespace

void SynObservers::attach() {
  restore_sentinels();
  if (!has_egress_program_)
    attach_first(interface_index_, object_.get_program_descriptor(kEgressProgramName), TcxHook::kEgress);
  has_egress_program_ = true;
}

void SynObservers::restore_sentinels() {
  for (const uint32_t kind : {kPlainSentinel, kTransparentSentinel}) {
    std::optional<Sentinel>& sentinel = sentinels_[kind];
    if (!sentinel || !sentinel->is_established()) {
      sentinel.emplace(object_.get_program_descriptor("syntick_accept"), kind == kTransparentSentinel,
                       key_lease_s_ + kLeaseMarginS);
    }
    const uint32_t port = sentinel->get_port();
    check_bpf_result(bpf_map_update_elem(object_.get_map_descriptor(kSentinelMapName), &kind, &port, BPF_ANY),
                     "store a sentinel socket's port");
  }
}

AttachedSynObservers::AttachedSynObservers(uint32_t interface_index,
                                           const std::vector<FileDescriptor>& steering_programs)
    : interface_index_(interface_index),
      egress_programs_(open_programs(interface_index, TcxHook::kEgress, kEgressProgramName)) {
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
  for (const FileDescriptor& program : std::exchange(egress_programs_, {})) {
    detach_program(interface_index_, program.get(), TcxHook::kEgress);
  }
  for (const uint16_t port : std::exchange(sentinel_ports_, {})) destroy_sentinel(port);
}

}  // namespace syntick::server
