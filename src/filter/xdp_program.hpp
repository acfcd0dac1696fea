// Loads, attaches and detaches the filter's XDP program.
#pragma once

#include <array>
#include <memory>

#include "base/interface.hpp"
#include "bpf/object.hpp"
#include "filter/bpf/abi.hpp"

namespace syntick {

// An attached program stays attached after this object is destroyed, and then forwards every SYN.
class FilterProgram {
 public:
  FilterProgram(Interface interface, const XdpSettings& settings);

  void register_socket(uint32_t queue_index, int socket);
  XdpQueueState& get_queue_state(uint32_t queue_index) const { return queues_->at(queue_index); }
  // The sums over all queues.
  XdpCounters read_counters() const;

  // Replaces an earlier filter program atomically. Throws if another XDP program is attached.
  void attach_program();
  bool is_attached() const;

 private:
  Interface interface_;
  BpfObject object_;
  std::shared_ptr<std::array<XdpQueueState, kMaxXdpQueues>> queues_;
  uint32_t program_id_;
};

// Returns false if no program was attached. Unless `is_forced`, throws if a filter process is running or if
// packets for a service still arrive, because they would then be lost.
bool detach_filter_program(const Interface& interface, bool is_forced);

}  // namespace syntick
