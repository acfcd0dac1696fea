// DPDK's environment abstraction layer (EAL): its start, its threads and its memory.
#pragma once

#include <rte_mempool.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace syntick {

// Besides the mempools: the descriptor rings and the drivers' tables.
inline constexpr uint64_t kBaseMemorySize = 48 << 20;

// A device as DPDK names it: a PCI address or a virtual device such as net_memif0, then ",key=value" pairs.
struct DeviceSpecification {
  std::string text;

  std::string get_name() const { return text.substr(0, text.find(',')); }
  bool is_virtual() const { return text.starts_with("net_"); }
};

struct EalConfig {
  DeviceSpecification device;
  bool uses_hugepages = true;  // a virtual device never does
  std::vector<std::string> extra_options{};

  bool needs_hugepages() const { return uses_hugepages && !device.is_virtual(); }
};

// Throws std::runtime_error if `result` is a negative errno.
void check_dpdk_result(int result, std::string_view operation);

// Probes only `config.device`. `pool_size` is the sum of get_pool_size() over the pools to come. Leaves the
// calling thread's CPU affinity unchanged.
void initialize_eal(const EalConfig& config, uint64_t pool_size);

// Pins the calling thread, unless `cpu` is negative, and gives it an lcore ID for the mempool caches.
void register_eal_thread(int cpu);

struct PoolConfig {
  uint32_t frame_count = 0;  // in use at a time; the pool adds what the caches hold
  uint32_t mtu = 0;          // each frame fits one mbuf
  uint32_t queue_count = 1;  // that share the pool, each with `frame_count`
  // Without hugepages, packs the mbufs apart from their buffers. net_memif prefetches the bytes after each
  // mbuf, which are otherwise in no cache (journal/dpdk-memory.md). Other drivers may compute a buffer's
  // address.
  bool has_separate_buffers = false;
};

uint64_t get_pool_size(const PoolConfig& config);
// The pool lasts as long as the process.
rte_mempool* create_pool(const std::string& name, const PoolConfig& config, int numa_node);

}  // namespace syntick
