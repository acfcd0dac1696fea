// Loads the filter's XDP program, and gives access to its maps.
#pragma once

#include <memory>
#include <vector>

#include "bpf/object.hpp"
#include "filter/bpf/abi.hpp"
#include "probe/log.hpp"
#include "sample/ring.hpp"

namespace syntick {

inline constexpr const char* kFilterProgramName = "syntick_filter";
inline constexpr const char* kCpuStatesMapName = "cpu_states";

// An attached program stays attached after this object is destroyed, and answers SYNs until its lease ends.
class FilterProgram {
 public:
  // Shares the key lease and the FilterState of `previous_program`, unless that is -1 or their layout has
  // changed. They are then all zeros.
  explicit FilterProgram(int previous_program = -1);

  int get_descriptor() const;
  uint32_t get_id() const;

  const std::shared_ptr<FilterState>& get_filter_state() const { return state_; }
  KeyLeases& get_lease() const { return *lease_; }
  ProbeLog& get_probe_log() const { return *probe_log_; }
  SampleRing& get_sample_ring() const { return *sample_ring_; }
  bool is_lease_reused() const { return is_lease_reused_; }
  // Takes effect atomically.
  void set_services(const ServiceSet& services);
  // Like set_services(), but also keeps returning the frames for every address of `previous_program`, unless
  // that is -1.
  void take_over_services(const ServiceSet& services, int previous_program);
  void set_mac_address(MacAddress address);
  std::span<XdpCpuState> get_cpu_states() const { return {cpu_states_.get(), cpu_count_}; }
  uint32_t count_overloaded_cpus() const;
  // Divides the frames that the rings have dropped since the last call among the CPUs, by their frame counts.
  void update_offered_rates(uint64_t total_overflow_count);
  // The sums over all CPUs.
  XdpCounters read_counters() const;
  void add_traffic_counts(TrafficCounts& totals) const;

 private:
  uint32_t cpu_count_;
  BpfObject object_;
  bool is_lease_reused_ = false;
  std::shared_ptr<KeyLeases> lease_;
  std::shared_ptr<FilterState> state_;
  std::shared_ptr<XdpCpuState> cpu_states_;
  std::shared_ptr<ProbeLog> probe_log_;
  std::shared_ptr<SampleRing> sample_ring_;
  std::shared_ptr<XdpServices> services_;

  // As of the last update_offered_rates().
  int64_t rate_update_ns_ = 0;
  uint64_t overflow_count_ = 0;
  std::vector<uint64_t> frame_counts_ = std::vector<uint64_t>(cpu_count_);
};

}  // namespace syntick
