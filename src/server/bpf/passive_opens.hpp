// Tells whether Linux created a socket for a completion, even if the application has destroyed it since. The
// only lasting trace is the CPU's share of the SNMP counter TcpPassiveOpens (journal/kernel-backend.md).
#pragma once

#include <linux/snmp.h>

#include "server/bpf/sockets.hpp"

// More of the kernel's structures; see server_sockets.hpp.
struct tcp_mib {};  // an array of unsigned long
struct net {
  struct {
    tcp_mib* tcp_statistics;  // per CPU
  } mib;
};
struct bpf_array {
  void* pptrs[1];  // per CPU
};

namespace syntick::kernel {

// The counter just before Linux processed a completion on this CPU.
struct PassiveOpenSample {
  uintptr_t counter_address;  // 0 if there is no sample
  uint64_t count;
  uint32_t sequence;
  uint32_t acknowledgement;
};

SYNTICK_BPF_MAP bpf::Map<BPF_MAP_TYPE_PERCPU_ARRAY, uint32_t, PassiveOpenSample, 1> open_samples{};

// Returns 0 for an invalid `address`. Reading a pointer this way also makes it a number for the verifier.
template <class Address>
SYNTICK_INLINE uint64_t read_kernel_word(Address address) {
  uint64_t word = 0;
  bpf::call_helper<BPF_FUNC_probe_read_kernel>(&word, sizeof(word), address);
  return word;
}

// What Linux adds to every per-CPU pointer on this CPU. bpf_this_cpu_ptr() takes only pointers that the
// kernel's BTF marks as per-CPU, so the offset is derived from `sample`, this CPU's value of open_samples.
SYNTICK_INLINE uintptr_t get_cpu_offset(const PassiveOpenSample* sample) {
  const void* map = &open_samples;
  const auto* array = reinterpret_cast<const bpf_array*>(read_kernel_word(&map));
  return read_kernel_word(&sample) - read_kernel_word(&SYNTICK_READ_KERNEL(array->pptrs));
}

SYNTICK_INLINE void sample_passive_opens(const sock* listener, const Segment& completion) {
  PassiveOpenSample* sample = bpf::find_value(open_samples, 0);
  if (sample == nullptr) return;
  const net* network_namespace = SYNTICK_READ_KERNEL(listener->__sk_common.skc_net.net);
  const uintptr_t statistics =
      read_kernel_word(&SYNTICK_READ_KERNEL(network_namespace->mib.tcp_statistics)) + get_cpu_offset(sample);
  const uintptr_t address = statistics + TCP_MIB_PASSIVEOPENS * sizeof(unsigned long);
  *sample = {address, read_kernel_word(address), completion.sequence, completion.acknowledgement};
}

SYNTICK_INLINE void discard_passive_open_sample() {
  if (PassiveOpenSample* sample = bpf::find_value(open_samples, 0)) sample->counter_address = 0;
}

// True if this CPU has opened one connection since it sampled the counter for `completion`.
SYNTICK_INLINE bool has_counted_passive_open(const Segment& completion) {
  const PassiveOpenSample* sample = bpf::find_value(open_samples, 0);
  return sample != nullptr && sample->counter_address != 0 && sample->sequence == completion.sequence &&
         sample->acknowledgement == completion.acknowledgement &&
         read_kernel_word(sample->counter_address) == sample->count + 1;
}

}  // namespace syntick::kernel
