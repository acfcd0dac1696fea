// Loads the filter's XDP program, and gives access to its maps.
#pragma once

#include <array>
#include <memory>

#include "bpf/object.hpp"
#include "filter/bpf/abi.hpp"

namespace syntick {

inline constexpr const char* kFilterProgramName = "syntick_filter";

// An attached program stays attached after this object is destroyed, and then forwards every SYN.
class FilterProgram {
 public:
  explicit FilterProgram(const XdpSettings& settings);

  int get_descriptor() const;
  uint32_t get_id() const;

  // All zeros at first.
  std::shared_ptr<FilterState> map_filter_state() const {
    return object_.map_value<FilterState>("filter_state");
  }
  // Takes effect atomically.
  void set_services(const ServiceSet& services);
  void set_mac_address(MacAddress address);
  // An empty range removes the member.
  void set_member_range(uint32_t interface_index, XdpQueueRange range);
  void register_socket(uint32_t state_index, int socket);
  XdpQueueState& get_queue_state(uint32_t state_index) const { return queues_->at(state_index); }
  // The sums over all queues.
  XdpCounters read_counters() const;
  void add_traffic_counts(TrafficCounts& totals) const;

 private:
  BpfObject object_;
  std::shared_ptr<std::array<XdpQueueState, kMaxXdpQueues>> queues_;
  std::shared_ptr<XdpServices> services_;
};

}  // namespace syntick
