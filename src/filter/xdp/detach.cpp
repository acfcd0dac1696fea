#include "filter/xdp/detach.hpp"

#include <numeric>

#include <fmt/core.h>

#include "base/clock.hpp"
#include "bpf/inspection.hpp"
#include "filter/xdp/interface_lock.hpp"
#include "filter/xdp/program.hpp"
#include "xdp/attachment.hpp"

namespace syntick {
namespace {

constexpr int64_t kTrafficSampleDurationMs = 500;

FileDescriptor open_cpu_states(int program) {
  auto maps = open_program_maps(program);
  const auto states = maps.find(kCpuStatesMapName);
  if (states != maps.end() &&
      get_object_info<bpf_map_info>(states->second.get()).value_size == sizeof(XdpCpuState)) {
    return std::move(states->second);
  }
  throw std::runtime_error("the attached program is from another version of syntick; pass --force");
}

uint64_t count_service_packets(int cpu_states) {
  uint64_t count = 0;
  XdpCpuState cpu{};
  for (uint32_t index = 0; bpf_map_lookup_elem(cpu_states, &index, &cpu) == 0; ++index) {
    count += std::accumulate(std::begin(cpu.counters.packets), std::end(cpu.counters.packets),
                             cpu.counters.bypassed_syns);
  }
  return count;
}

void require_no_traffic(const Interface& interface, int program) {
  const FileDescriptor cpu_states = open_cpu_states(program);
  const uint64_t initial_count = count_service_packets(cpu_states.get());
  sleep_ms(kTrafficSampleDurationMs);
  if (const uint64_t count = count_service_packets(cpu_states.get()) - initial_count; count != 0) {
    throw std::runtime_error(fmt::format(
        "{} received {} packets for a service in {} ms; run `syntick remove` first, or pass --force",
        interface.name, count, kTrafficSampleDurationMs));
  }
}

}  // namespace

bool detach_filter_program(const Interface& interface, bool is_forced) {
  const FileDescriptor program =
      open_attached_program(read_topology(interface).interface, kFilterProgramName);
  if (!program.is_open()) return false;
  FileDescriptor lock;  // so that no filter starts before the program is detached
  if (!is_forced) {
    lock = try_lock_interface(interface);
    if (!lock.is_open()) {
      throw std::runtime_error(
          fmt::format("a filter is running on {}; stop it first, or pass --force", interface.name));
    }
    require_no_traffic(interface, program.get());
  }
  detach_xdp_program(interface, program.get());
  return true;
}

}  // namespace syntick
