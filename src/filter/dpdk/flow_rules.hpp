// The rte_flow rules that keep a SYN flood from filling the queues of segments and of the host's frames.
#pragma once

#include <rte_flow.h>

#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "filter/dpdk/queue_layout.hpp"
#include "packet/address.hpp"

namespace syntick {

// A card may refuse any rule, which only costs its frames their priority.
class FlowRules {
 public:
  // False if the port's driver has no rte_flow at all. Works before the port is configured.
  static bool are_supported(uint16_t port_id);

  // Creates the rules for ARP, neighbour solicitations and segments, on a started port.
  FlowRules(uint16_t port_id, const QueueLayout& layout);
  FlowRules(const FlowRules&) = delete;
  FlowRules& operator=(const FlowRules&) = delete;
  ~FlowRules();

  // Sends the frames for exactly these addresses to the control queue. Rules on the ports of BGP and BFD
  // would let a flood for a service choose that queue.
  void set_host_addresses(const std::vector<Address>& addresses);

  bool has_segment_rules() const { return has_segment_rules_; }
  // The rules' names. Thread-safe.
  std::vector<std::string> list_rules(bool is_accepted) const;

 private:
  using Rules = std::map<std::string, rte_flow*>;  // by name; null if refused

  rte_flow* create_rule(const std::string& name, std::vector<rte_flow_item> pattern, QueueRole role) const;
  rte_flow* create_host_rule(const std::string& name, const Address& address, uint8_t protocol) const;

  uint16_t port_id_;
  QueueLayout layout_;
  bool has_segment_rules_ = false;  // for both families
  mutable std::mutex mutex_;
  Rules fixed_rules_;
  Rules host_rules_;
};

}  // namespace syntick
