// The maps that the XDP program shares with its process.
#pragma once

#include "bpf/helpers.hpp"
#include "bpf/map_layout.hpp"
#include "bpf/sharded_map.hpp"
#include "filter/bpf/abi.hpp"

namespace syntick::bpf {

// The process sets the number of entries.
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_ARRAY, uint32_t, XdpCpuState, 1, BPF_F_MMAPABLE> cpu_states{};
SYNTICK_BPF_SECTION(".bss") uint64_t service_words[sizeof(XdpServices) / 8]{};

// A map of its own, so that the keys survive an upgrade that changes FilterState.
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_ARRAY, uint32_t, KeyLeases, 1, BPF_F_MMAPABLE> key_lease{};
SYNTICK_BPF_PERSISTENT(key_lease);

SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_ARRAY, uint32_t, FilterState, 1, BPF_F_MMAPABLE> filter_state{};
SYNTICK_BPF_PERSISTENT(filter_state);

SYNTICK_BPF_MAP ShardedMap<ProvenSources::Shard[ProvenSources::kShardCount]> source_shards{};
SYNTICK_BPF_PERSISTENT(source_shards);

SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_ARRAY, uint32_t, KnownSyns, 1, BPF_F_MMAPABLE> known_syns{};
SYNTICK_BPF_PERSISTENT(known_syns);

// Not inherited, because a previous program may have changed `known_syns` without it.
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_ARRAY, uint32_t, KnownSynTags, 1> known_syn_tags{};

SYNTICK_INLINE const ServiceSet& get_services() {
  const auto& services = *reinterpret_cast<const XdpServices*>(make_opaque(service_words));
  return services.sets[services.set_index & 1];
}

SYNTICK_INLINE FilterState* find_filter_state() { return find_value(filter_state, 0U); }

SYNTICK_INLINE XdpCpuState* find_cpu_state() {
  return find_value(cpu_states, call_helper<BPF_FUNC_get_smp_processor_id, uint32_t>());
}

template <size_t kCount>
SYNTICK_INLINE void increment_counter(uint64_t (&counters)[kCount], auto label) {
  auto index = static_cast<uint64_t>(label);
  if (!__builtin_constant_p(index)) index = make_opaque(index);
  if (index < kCount) ++counters[index];
}

SYNTICK_INLINE xdp_action apply_outcome(XdpCpuState& cpu, Outcome outcome) {
  increment_counter(cpu.counters.packets, outcome);
  return get_verdict(outcome) == Verdict::kDrop ? XDP_DROP : XDP_TX;
}

}  // namespace syntick::bpf

SYNTICK_INLINE syntick::ProvenSources::Shard* syntick::ProvenSources::find_shard(uint32_t index) {
  return bpf::find_element<Shard>(bpf::source_shards, index);
}

SYNTICK_INLINE void syntick::FilterState::insert_known_syn(uint64_t syn_hash) {
  KnownSyns* syns = bpf::find_value(bpf::known_syns, 0U);
  KnownSynTags* tags = bpf::find_value(bpf::known_syn_tags, 0U);
  if (syns != nullptr && tags != nullptr) tags->insert_syn(*syns, syn_hash);
}
