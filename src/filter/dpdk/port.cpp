#include "filter/dpdk/port.hpp"

#include <algorithm>
#include <utility>

#include "base/errors.hpp"
#include "base/log.hpp"

namespace syntick {

DpdkPort::DpdkPort(std::string name, const PortConfig& config) : name_(std::move(name)), config_(config) {
  if (rte_eth_dev_get_port_by_name(name_.c_str(), &id_) != 0) {
    throw InputError(
        fmt::format("no DPDK driver has opened {}; unless the lines above give a reason, install its "
                    "librte-net-* package, "
                    "or librte-meta-net for all of them",
                    name_));
  }
  check_dpdk_result(rte_eth_dev_info_get(id_, &device_), "read the attributes of " + name_);
  check_limits();
  const bool does_peer_steer = is_memif();
  if (config_.layout.is_steered && !does_peer_steer) {
    if (try_steering()) return;
    config_.layout.is_steered = false;
    log_warning("{} cannot steer frames to queues; under overload, sessions lose frames like SYNs", name_);
  }
  start_queues();
}

DpdkPort::~DpdkPort() {
  flow_rules_.reset();
  rte_eth_dev_stop(id_);
  rte_eth_dev_close(id_);
}

void DpdkPort::check_limits() const {
  if (const uint16_t limit = std::min(device_.max_rx_queues, device_.max_tx_queues);
      config_.layout.worker_count > limit) {
    throw InputError(fmt::format("workers is {}, but {} has only {} queue pairs; lower workers",
                                 config_.layout.worker_count, name_, limit));
  }
  if (const uint32_t limit = std::min<uint32_t>(device_.max_mtu, device_.max_rx_pktlen - RTE_ETHER_HDR_LEN);
      config_.mtu > limit)
    throw InputError(
        fmt::format("mtu is {}, but {} allows at most {}; lower mtu", config_.mtu, name_, limit));
}

// Leaves the port stopped if it returns false.
bool DpdkPort::try_steering() {
  if (config_.layout.get_queue_count() > std::min(device_.max_rx_queues, device_.max_tx_queues) ||
      device_.reta_size == 0 || !FlowRules::are_supported(id_))
    return false;
  start_queues();
  if (restrict_hashing() && !flow_rules_.emplace(id_, config_.layout).list_rules(true).empty()) return true;
  flow_rules_.reset();
  check_dpdk_result(rte_eth_dev_stop(id_), "stop " + name_);
  return false;
}

// Spreads the frames that no rule matches over the SYN queues alone.
bool DpdkPort::restrict_hashing() {
  check_dpdk_result(rte_eth_dev_info_get(id_, &device_), "read the attributes of " + name_);  // for reta_size
  std::vector<rte_eth_rss_reta_entry64> table(device_.reta_size / RTE_ETH_RETA_GROUP_SIZE + 1);
  for (uint32_t index = 0; index < device_.reta_size; ++index) {
    rte_eth_rss_reta_entry64& group = table[index / RTE_ETH_RETA_GROUP_SIZE];
    group.mask |= uint64_t{1} << index % RTE_ETH_RETA_GROUP_SIZE;
    group.reta[index % RTE_ETH_RETA_GROUP_SIZE] = index % config_.layout.worker_count;
  }
  return rte_eth_dev_rss_reta_update(id_, table.data(), device_.reta_size) == 0;
}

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
  // The SYN queues share a mempool, because any worker may receive and transmit their frames.
  const uint16_t syn_queue_count = config_.layout.worker_count;
  const auto create_queue_pool = [&](const std::string& name, uint32_t user_count) {
    PoolConfig pool_config = config_.get_pool_config(user_count);
    pool_config.has_separate_buffers = is_memif();
    return create_pool(name, pool_config, numa_node);
  };
  if (pools_.empty()) pools_.assign(syn_queue_count, create_queue_pool("syns", syn_queue_count));
  receive_rings_.clear();
  for (uint16_t index = 0; index < queue_count; ++index) {
    if (index == pools_.size()) pools_.push_back(create_queue_pool(fmt::format("queue-{}", index), 1));
    receive_rings_.emplace_back(id_, index, pools_[index], receive_size);
    check_dpdk_result(rte_eth_rx_queue_setup(id_, index, receive_size, numa_node, nullptr, pools_[index]),
                      "set up a receive queue of " + name_);
    check_dpdk_result(rte_eth_tx_queue_setup(id_, index, transmit_size, numa_node, nullptr),
                      "set up a transmit queue of " + name_);
  }
  if (const int result = rte_eth_dev_start(id_); result < 0) {
    throw std::runtime_error(fmt::format(
        "cannot start {}: {}", name_, is_memif() ? "start the memif server first" : rte_strerror(-result)));
  }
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
