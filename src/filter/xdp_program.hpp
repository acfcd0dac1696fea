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

  // Takes effect atomically. `max_reply_rate` is in SYN-ACKs per second on all queues; 0 means no limit.
  void set_policy(const ServiceSet& services, double max_reply_rate);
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
  std::shared_ptr<XdpNodeState> node_;
};

}  // namespace syntick
