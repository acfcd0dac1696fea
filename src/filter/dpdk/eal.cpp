#include "filter/dpdk/eal.hpp"

#include <rte_eal.h>
#include <rte_errno.h>
#include <rte_ether.h>
#include <rte_mbuf.h>
#include <rte_memzone.h>
#include <sched.h>
#include <sys/mman.h>

#include <bit>
#include <stdexcept>

#include <fmt/format.h>

#include "base/errors.hpp"
#include "base/huge_pages.hpp"
#include "base/system_call.hpp"
#include "packet/ethernet.hpp"

namespace syntick {
namespace {

constexpr uint32_t kPageSize = 4096;
constexpr uint64_t kMaxMemifSizeMib = 4096;  // a descriptor's offset has 32 bits
constexpr uint32_t kCacheSize = RTE_MEMPOOL_CACHE_MAX_SIZE;
// Two threads use a queue, and a cache holds up to twice its nominal size.
constexpr uint32_t kCachedFrameCount = 4 * kCacheSize;

uint32_t count_buffers(const PoolConfig& config) {
  return (config.frame_count + kCachedFrameCount) * config.queue_count;
}

uint32_t get_buffer_size(uint32_t mtu) {
  // Otherwise a driver chains mbufs: ixgbe needs room for two more tags, and e1000e a power of 2.
  const uint32_t frame_size = mtu + kMaxLinkHeaderSize + RTE_ETHER_CRC_LEN + 2 * kVlanTagSize;
  return RTE_PKTMBUF_HEADROOM + std::bit_ceil(frame_size);
}

// The size of an rte_fbarray: its elements, and a bit for each.
uint64_t get_array_size(uint64_t count, uint64_t element_size) {
  return RTE_ALIGN_CEIL(count * element_size + (1 + (count + 63) / 64) * sizeof(uint64_t), kPageSize);
}

// Without hugepages, the EAL's memory is a shared file, which has transparent huge pages only at an address
// that is aligned to them. That address follows two arrays, one of which grows with the memory. So this adds
// up to 0.7 GiB, which is never touched.
uint64_t align_memory_size(uint64_t size_mib) {
  constexpr uint64_t kMemzoneCount = 2560;
  const uint64_t memzones_size = get_array_size(kMemzoneCount, sizeof(rte_memzone));
  while ((memzones_size + get_array_size((size_mib << 20) / kPageSize, sizeof(rte_memseg))) % kHugePageSize !=
         0)
    ++size_mib;
  return size_mib;
}

// A ring's mbufs span more small pages than the TLB holds (journal/dpdk-memory.md). Only a hint.
void collapse_pages(const rte_memzone& zone) {
  constexpr int kCollapse = 25;  // MADV_COLLAPSE, which glibc 2.36 lacks
  char* const start = static_cast<char*>(zone.addr);
  for (char* page = RTE_PTR_ALIGN_FLOOR(start, kHugePageSize); page < start + zone.len;
       page += kHugePageSize) {
    madvise(page, kPageSize, MADV_POPULATE_WRITE);  // Linux collapses no empty range
    madvise(page, kHugePageSize, kCollapse);
  }
}

std::vector<std::string> list_eal_arguments(const EalConfig& config, uint64_t pool_size) {
  std::vector<std::string> arguments = {"syntick-dpdk", "--no-telemetry", "--log-level=lib.eal:notice",
                                        fmt::format("--lcores=0@{}", sched_getcpu())};
  if (config.device.is_virtual()) {
    // A zero-copy memif port shares the memory as one file.
    arguments.insert(arguments.end(), {"--no-pci", "--single-file-segments", "--vdev", config.device.text});
  } else {
    arguments.insert(arguments.end(), {"--allow", config.device.text});
  }
  if (config.needs_hugepages()) {
    arguments.emplace_back("--in-memory");  // needs no hugetlbfs mount, and leaves no file after a crash
  } else {
    uint64_t size_mib = (kBaseMemorySize + pool_size) >> 20;
    if (config.device.is_virtual())
      size_mib = align_memory_size(size_mib);  // a card's IOMMU would pin it all
    if (config.device.text.starts_with("net_memif") && size_mib > kMaxMemifSizeMib) {
      throw InputError(
          fmt::format("the rings need {} MiB, but memif can address only {}; lower workers or ring_size",
                      size_mib, kMaxMemifSizeMib));
    }
    arguments.insert(arguments.end(), {"--no-huge", "--no-shconf", "-m", std::to_string(size_mib)});
  }
  arguments.insert(arguments.end(), config.extra_options.begin(), config.extra_options.end());
  return arguments;
}

// Returns null if the memory is exhausted.
const rte_memzone* reserve_zone(const std::string& name, size_t size) {
  const rte_memzone* zone = rte_memzone_reserve_aligned(name.c_str(), size, SOCKET_ID_ANY, 0, kPageSize);
  if (zone != nullptr) collapse_pages(*zone);
  return zone;
}

// Gives each mbuf of `pool` a buffer in a zone of their own.
bool attach_buffers(rte_mempool* pool, uint16_t buffer_size) {
  const rte_memzone* zone =
      reserve_zone(fmt::format("{}-buffers", pool->name), size_t{pool->size} * buffer_size);
  if (zone == nullptr) return false;
  static_cast<rte_pktmbuf_pool_private*>(rte_mempool_get_priv(pool))->mbuf_data_room_size = buffer_size;
  const auto attach_buffer = [](rte_mempool* owner, void* buffers, void* object, unsigned index) {
    auto* frame = static_cast<rte_mbuf*>(object);
    frame->buf_len = rte_pktmbuf_data_room_size(owner);
    frame->buf_addr = static_cast<char*>(buffers) + size_t{index} * frame->buf_len;
    rte_pktmbuf_reset_headroom(frame);
  };
  rte_mempool_obj_iter(pool, attach_buffer, zone->addr);
  return true;
}

// Without hugepages, rte_pktmbuf_pool_create() puts one mbuf in each page, so all of them share one set of
// the first-level cache. This lets them cross pages, as they do inside a hugepage
// (journal/dpdk-transport.md).
rte_mempool* create_packed_pool(const std::string& name, const PoolConfig& config) {
  const uint32_t buffer_size = get_buffer_size(config.mtu);
  const bool is_split = config.has_separate_buffers;
  rte_mempool* pool = rte_mempool_create_empty(
      name.c_str(), count_buffers(config), sizeof(rte_mbuf) + (is_split ? 0 : buffer_size), kCacheSize,
      sizeof(rte_pktmbuf_pool_private), SOCKET_ID_ANY, RTE_MEMPOOL_F_NO_IOVA_CONTIG);
  if (pool == nullptr) return nullptr;
  rte_pktmbuf_pool_init(pool, nullptr);
  const size_t size = size_t{pool->size + 1} * (pool->header_size + pool->elt_size + pool->trailer_size);
  const rte_memzone* zone = reserve_zone(name, size);
  if (zone == nullptr) return nullptr;
  check_dpdk_result(
      rte_mempool_populate_iova(pool, static_cast<char*>(zone->addr), zone->iova, size, nullptr, nullptr),
      "populate the mempool " + name);
  rte_mempool_obj_iter(pool, rte_pktmbuf_init, nullptr);
  return !is_split || attach_buffers(pool, buffer_size) ? pool : nullptr;
}

}  // namespace

void check_dpdk_result(int result, std::string_view operation) {
  if (result < 0) throw std::runtime_error(fmt::format("cannot {}: {}", operation, rte_strerror(-result)));
}

void initialize_eal(const EalConfig& config, uint64_t pool_size) {
  static std::vector<std::string> arguments;  // the EAL keeps pointers to them
  arguments = list_eal_arguments(config, pool_size);
  const std::string command_line = fmt::format("{}", fmt::join(arguments.begin() + 1, arguments.end(), " "));
  std::vector<char*> pointers;
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  cpu_set_t cpus;
  check_system_call(sched_getaffinity(0, sizeof(cpus), &cpus), "cannot read the CPU affinity");
  if (rte_eal_init(static_cast<int>(pointers.size()), pointers.data()) < 0) {
    throw std::runtime_error(
        fmt::format("cannot initialize DPDK with `{}`: {}; see the lines above, and install the port's "
                    "librte-net-* package",
                    command_line, rte_strerror(rte_errno)));
  }
  check_system_call(sched_setaffinity(0, sizeof(cpus), &cpus), "cannot restore the CPU affinity");
}

void register_eal_thread(int cpu) {
  if (cpu >= 0) {
    cpu_set_t cpus;
    CPU_ZERO(&cpus);
    CPU_SET(cpu, &cpus);
    check_system_call(sched_setaffinity(0, sizeof(cpus), &cpus), "cannot pin a worker to CPU {}", cpu);
  }
  if (rte_thread_register() < 0) check_dpdk_result(-rte_errno, "register a thread with DPDK");
}

uint64_t get_pool_size(const PoolConfig& config) {
  constexpr uint32_t kMaxOverhead = 384;  // the object's header, its padding, and its entry in the ring
  constexpr uint64_t kCachesSize = RTE_MAX_LCORE * sizeof(rte_mempool_cache);
  return kCachesSize +
         uint64_t{count_buffers(config)} * (sizeof(rte_mbuf) + get_buffer_size(config.mtu) + kMaxOverhead);
}

rte_mempool* create_pool(const std::string& name, const PoolConfig& config, int numa_node) {
  const bool has_hugepages = rte_eal_has_hugepages() != 0;
  rte_mempool* pool = has_hugepages ? rte_pktmbuf_pool_create(name.c_str(), count_buffers(config), kCacheSize,
                                                              0, get_buffer_size(config.mtu), numa_node)
                                    : create_packed_pool(name, config);
  if (pool != nullptr) return pool;
  throw std::runtime_error(
      fmt::format("cannot allocate {} MiB for the mempool {}: {}; {}lower workers or ring_size",
                  get_pool_size(config) >> 20, name, rte_strerror(rte_errno),
                  has_hugepages ? "reserve more hugepages on the card's NUMA node, or " : ""));
}

}  // namespace syntick
