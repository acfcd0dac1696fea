#include "filter/xdp/program.hpp"

#include <bpf/libbpf.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <numeric>
#include <utility>

#include "base/clock.hpp"
#include "base/errors.hpp"
#include "base/log.hpp"
#include "base/services.hpp"
#include "bpf/inspection.hpp"
#include "bpf/sharded_map.hpp"
#include "filter/xdp/state_maps.hpp"

namespace syntick {

std::span<const uint8_t> get_filter_bpf_object();

namespace {

uint64_t read_counter(uint64_t& counter) { return std::atomic_ref(counter).load(std::memory_order_relaxed); }

}  // namespace

FilterProgram::FilterProgram(int previous_program)
    : cpu_count_(check_bpf_result(libbpf_num_possible_cpus(), "count the CPUs")),
      object_(get_filter_bpf_object()) {
  const auto reused_maps =
      previous_program < 0 ? std::set<std::string>() : object_.reuse_maps(previous_program);
  check_bpf_result(bpf_map__set_max_entries(object_.get_map(kCpuStatesMapName), cpu_count_),
                   "size the map of the CPUs' states");
  const FileDescriptor shard_template = bpf::define_shards(object_, "source_shards");
  object_.load();

  is_lease_reused_ = reused_maps.contains("key_lease");
  lease_ = object_.map_value<KeyLeases>("key_lease");
  // The shards' entries depend on a hash key in the state.
  state_ = map_filter_state(object_.get_map_descriptor("filter_state"),
                            object_.get_map_descriptor("source_shards"),
                            !reused_maps.contains("filter_state") || !reused_maps.contains("source_shards"));
  cpu_states_ = std::static_pointer_cast<XdpCpuState>(
      map_bpf_array(object_.get_map_descriptor(kCpuStatesMapName), cpu_count_ * sizeof(XdpCpuState)));
  probe_log_ = object_.map_value<ProbeLog>("probe_log");
  sample_ring_ = object_.map_value<SampleRing>("sample_ring");
  services_ = object_.map_value<XdpServices>(".bss");
}

int FilterProgram::get_descriptor() const { return object_.get_program_descriptor(kFilterProgramName); }

uint32_t FilterProgram::get_id() const { return get_object_info<bpf_prog_info>(get_descriptor()).id; }

void FilterProgram::set_services(const ServiceSet& services) {
  const uint32_t next_index = services_->set_index ^ 1;
  // The router may still send the sessions of a removed address here, and the host would drop them.
  services_->sets[next_index] = retain_addresses(services, services_->sets[next_index ^ 1]);
  std::atomic_ref(services_->set_index).store(next_index, std::memory_order_release);
}

void FilterProgram::take_over_services(const ServiceSet& services, int previous_program) {
  set_services(services);
  if (previous_program < 0) return;
  const auto maps = open_program_maps(previous_program);
  const auto section = maps.find(bpf_map__name(object_.get_map(".bss")));
  if (section == maps.end() ||
      get_object_info<bpf_map_info>(section->second.get()).value_size != sizeof(XdpServices)) {
    return;
  }
  const auto previous =
      std::static_pointer_cast<XdpServices>(map_bpf_array(section->second.get(), sizeof(XdpServices)));
  try {
    set_services(retain_addresses(services, previous->sets[previous->set_index & 1]));
  } catch (const InputError&) {
    log_warning(
        "no longer returning the frames for removed addresses: with the services, they exceed {} entries",
        kMaxServices);
  }
}

void FilterProgram::set_mac_address(MacAddress address) {
  for (XdpCpuState& cpu : get_cpu_states())
    std::atomic_ref(cpu.mac_address).store(address, std::memory_order_relaxed);
}

uint32_t FilterProgram::count_overloaded_cpus() const {
  // Only a frame updates a CPU's state.
  const uint64_t min_time_ns = get_monotonic_ns() - kSecondNs;
  return std::ranges::count_if(get_cpu_states(), [&](XdpCpuState& cpu) {
    return read_counter(cpu.monotonic_ns) > min_time_ns && cpu.shed_state.shedder.is_overloaded();
  });
}

void FilterProgram::update_offered_rates(uint64_t total_overflow_count) {
  std::vector<double> new_counts(cpu_count_);
  for (uint32_t index = 0; index < cpu_count_; ++index) {
    uint64_t count = 0;
    for (uint64_t& counter : get_cpu_states()[index].counters.packets) count += read_counter(counter);
    new_counts[index] = static_cast<double>(count - std::exchange(frame_counts_[index], count));
  }
  const int64_t now_ns = get_monotonic_ns();
  const double duration_s = convert_to_seconds(now_ns - std::exchange(rate_update_ns_, now_ns));
  const double drops_per_frame =
      static_cast<double>(total_overflow_count - std::exchange(overflow_count_, total_overflow_count)) /
      std::reduce(new_counts.begin(), new_counts.end(), 1.0);
  for (uint32_t index = 0; index < cpu_count_; ++index) {
    get_cpu_states()[index].overload.report_load(
        static_cast<uint64_t>(new_counts[index] * (1 + drops_per_frame) / duration_s),
        static_cast<uint32_t>(kFullShare * drops_per_frame / (1 + drops_per_frame)));
  }
}

XdpCounters FilterProgram::read_counters() const {
  std::array<uint64_t, sizeof(XdpCounters) / sizeof(uint64_t)> sums{};
  for (XdpCpuState& cpu : get_cpu_states()) {
    auto* counters = reinterpret_cast<uint64_t*>(&cpu.counters);
    for (size_t index = 0; index < sums.size(); ++index) sums[index] += read_counter(counters[index]);
  }
  return std::bit_cast<XdpCounters>(sums);
}

void FilterProgram::add_traffic_counts(TrafficCounts& totals) const {
  for (XdpCpuState& cpu : get_cpu_states()) {
    if (read_counter(cpu.monotonic_ns) == 0) continue;  // the CPU has received no frame
    for (uint32_t index = 0; index < kMaxServices; ++index) {
      for (uint32_t kind = 0; kind < kTrafficKindCount; ++kind)
        totals.counts[index][kind] += read_counter(cpu.traffic.counts[index][kind]);
    }
  }
}

}  // namespace syntick
