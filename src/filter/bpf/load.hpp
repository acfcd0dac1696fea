// Measures a CPU's load, and sets the share of SYNs that it answers.
#pragma once

#include "filter/bpf/state.hpp"

// libbpf relocates each access to the running kernel's layout.
struct task_struct {
  unsigned long nvcsw;  // voluntary context switches
  char comm[16];
};

namespace syntick::bpf {

template <size_t kSize>
SYNTICK_INLINE bool has_prefix(uint64_t text, const char (&prefix)[kSize]) {
  uint64_t bits = 0;
  __builtin_memcpy(&bits, prefix, kSize - 1);
  return (text ^ bits) << 8 * (9 - kSize) == 0;
}

SYNTICK_INLINE Poller read_poller() {
  auto* task = call_helper<BPF_FUNC_get_current_task_btf, task_struct*>();
  const uint64_t name = *reinterpret_cast<const volatile uint64_t*>(&SYNTICK_READ_KERNEL(task->comm));
  return {has_prefix(name, "ksoftirq") ? PollerKind::kSoftirqThread
          : has_prefix(name, "napi/")  ? PollerKind::kNapiThread
                                       : PollerKind::kOther,
          call_helper<BPF_FUNC_get_current_task, uint64_t>(), SYNTICK_READ_KERNEL(task->nvcsw)};
}

SYNTICK_BPF_FUNCTION int update_load(Words<XdpCpuState>* cpu_words, uint64_t now_ns) {
  if (cpu_words == nullptr) return 0;
  XdpCpuState& cpu = get_value(cpu_words);
  cpu.monotonic_ns = now_ns;
  if (cpu.is_shedding_enabled) cpu.shed_state.set_shed_share(cpu.overload.get_shed_share(now_ns));
  return 0;
}

SYNTICK_BPF_FUNCTION int add_load_sample(Words<XdpCpuState>* cpu_words, const Words<LoadSample>* sample) {
  if (cpu_words != nullptr && sample != nullptr) get_value(cpu_words).overload.add_sample(get_value(sample));
  return 0;
}

// Call if BacklogEstimator::count_frame() returns true.
SYNTICK_BPF_FUNCTION int time_frame(Words<XdpCpuState>* cpu_words) {
  if (cpu_words == nullptr) return 0;
  XdpCpuState& cpu = get_value(cpu_words);
  const uint64_t now_ns = get_monotonic_ns();
  if (!cpu.backlog.time_frame(now_ns)) return 0;
  const LoadSample sample = cpu.backlog.finish_sample(read_poller());
  add_load_sample(cpu_words, get_words(sample));
  const uint64_t syn_count = cpu.counters.packets[static_cast<size_t>(Outcome::kSynAnswered)] +
                             cpu.counters.packets[static_cast<size_t>(Outcome::kShed)];
  cpu.shed_state.shedder.count_packets(BacklogEstimator::kSampleSize, syn_count - cpu.sampled_syn_count);
  cpu.sampled_syn_count = syn_count;
  return update_load(cpu_words, now_ns);
}

}  // namespace syntick::bpf
