// A started DPDK Ethernet port.
#pragma once

#include <rte_ethdev.h>

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "filter/dpdk/eal.hpp"
#include "filter/dpdk/flow_rules.hpp"
#include "filter/dpdk/queue_layout.hpp"
#include "filter/dpdk/receive_ring.hpp"
#include "packet/ethernet.hpp"

namespace syntick {

struct PortConfig {
  QueueLayout layout;
  uint16_t ring_size = 2048;
  uint32_t mtu = RTE_ETHER_MTU;
  uint32_t held_frame_count = 0;  // that the application may hold, for each queue

  PoolConfig get_pool_config(uint32_t queue_count = 1) const {
    return {2U * ring_size + held_frame_count, mtu, queue_count};
  }
  uint64_t get_memory_size() const { return layout.get_queue_count() * get_pool_size(get_pool_config()); }
};

class DpdkPort {
 public:
  // Falls back to one queue for each worker if the card cannot steer.
  DpdkPort(std::string name, const PortConfig& config);
  DpdkPort(const DpdkPort&) = delete;
  DpdkPort& operator=(const DpdkPort&) = delete;
  ~DpdkPort();

  uint16_t get_id() const { return id_; }
  const QueueLayout& get_layout() const { return config_.layout; }
  uint32_t get_mtu() const { return config_.mtu; }
  ReceiveRing& get_receive_ring(uint16_t queue_index) { return receive_rings_.at(queue_index); }
  // True if no session's segment arrives on a queue for SYNs.
  bool has_segment_queues() const {
    return config_.layout.is_steered && (!flow_rules_ || flow_rules_->has_segment_rules());
  }
  std::string get_driver_name() const { return device_.driver_name; }
  // Null if the layout is not steered, or if a memif peer steers.
  FlowRules* get_flow_rules() { return flow_rules_ ? &*flow_rules_ : nullptr; }
  MacAddress get_mac_address() const;
  bool is_link_up() const;
  // Frames that found a receive ring full.
  uint64_t count_missed_frames() const;

 private:
  bool is_memif() const { return get_driver_name() == "net_memif"; }
  void check_limits() const;
  void start_queues();
  bool try_steering();
  bool restrict_hashing();

  std::string name_;
  PortConfig config_;
  uint16_t id_ = 0;
  rte_eth_dev_info device_{};
  std::vector<rte_mempool*> pools_;  // of each queue
  std::deque<ReceiveRing> receive_rings_;
  std::optional<FlowRules> flow_rules_;
};

}  // namespace syntick
