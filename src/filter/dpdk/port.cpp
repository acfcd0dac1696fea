#include "filter/dpdk/port.hpp"

#include <string_view>
#include <utility>

#include <fmt/core.h>

namespace syntick {

DpdkPort::DpdkPort(std::string name, const PortConfig& config) : name_(std::move(name)), config_(config) {
  check_dpdk_result(rte_eth_dev_get_port_by_name(name_.c_str(), &id_), "find the port " + name_);
  check_dpdk_result(rte_eth_dev_info_get(id_, &device_), "read the attributes of " + name_);
  if (std::string_view(device_.driver_name) != "net_memif") config_.layout.is_steered = false;
  start_queues();
}

DpdkPort::~DpdkPort() { rte_eth_dev_stop(id_); }

void DpdkPort::start_queues() {
  const uint16_t queue_count = config_.layout.get_queue_count();
  rte_eth_conf settings{};
  settings.rxmode.mtu = config_.mtu;
  const uint64_t hash_types = device_.flow_type_rss_offloads & (RTE_ETH_RSS_IP | RTE_ETH_RSS_TCP);
  if (queue_count > 1 && hash_types != 0) {
    settings.rxmode.mq_mode = RTE_ETH_MQ_RX_RSS;
    settings.rx_adv_conf.rss_conf.rss_hf = hash_types;
  }
  check_dpdk_result(rte_eth_dev_configure(id_, queue_count, queue_count, &settings), "configure " + name_);
  uint16_t receive_size = config_.ring_size;
  uint16_t transmit_size = config_.ring_size;
  check_dpdk_result(rte_eth_dev_adjust_nb_rx_tx_desc(id_, &receive_size, &transmit_size),
                    "adjust the ring sizes of " + name_);
  const int numa_node = rte_eal_has_hugepages() != 0 ? rte_eth_dev_socket_id(id_) : SOCKET_ID_ANY;
  for (uint16_t index = 0; index < queue_count; ++index) {
    if (index == pools_.size())
      pools_.push_back(create_pool(fmt::format("queue-{}", index), config_.get_pool_config(), numa_node));
    check_dpdk_result(rte_eth_rx_queue_setup(id_, index, receive_size, numa_node, nullptr, pools_[index]),
                      "set up a receive queue of " + name_);
    check_dpdk_result(rte_eth_tx_queue_setup(id_, index, transmit_size, numa_node, nullptr),
                      "set up a transmit queue of " + name_);
  }
  check_dpdk_result(rte_eth_dev_start(id_), "start " + name_);
  rte_eth_allmulticast_enable(id_);  // for neighbour discovery; a driver without a filter refuses
}

MacAddress DpdkPort::get_mac_address() const {
  rte_ether_addr address{};
  check_dpdk_result(rte_eth_macaddr_get(id_, &address), "read the MAC address of " + name_);
  return load_mac_address(address.addr_bytes);
}

bool DpdkPort::is_link_up() const {
  rte_eth_link link{};
  return rte_eth_link_get_nowait(id_, &link) == 0 && link.link_status == RTE_ETH_LINK_UP;
}

uint64_t DpdkPort::count_missed_frames() const {
  rte_eth_stats statistics{};
  return rte_eth_stats_get(id_, &statistics) == 0 ? statistics.imissed + statistics.rx_nombuf : 0;
}

}  // namespace syntick
