// Reads the network devices of this namespace.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/interface.hpp"
#include "packet/ethernet.hpp"

namespace syntick {

// A network device, as `ip -details -statistics link` shows it.
struct Link : Interface {
  std::string kind;  // such as "bond", "veth" or "vlan"; empty for hardware
  MacAddress mac_address{};
  uint32_t mtu = 0;
  bool is_enabled = false;  // administratively up
  bool is_running = false;
  uint32_t carrier_change_count = 0;
  uint32_t master_index = 0;
  uint32_t parent_index = 0;
  std::optional<int32_t> peer_namespace_id;  // of a veth or netkit device that ends in another namespace
  bool calls_netfilter[2] = {};              // by is_ipv4: a bridge's own option for br_netfilter
  uint8_t bond_mode = 0;
  uint8_t bond_hash_policy = 0;
  uint32_t program_id = 0;          // of the native XDP program, or 0
  uint32_t generic_program_id = 0;  // of the generic one
  uint64_t dropped_count = 0;       // of received packets
  uint64_t overflow_count = 0;      // frames that found the receive ring or the card's buffer full
};

// Both throw std::system_error.
std::vector<Link> read_links();
Link read_link(uint32_t index);

struct TransmitCounts {
  uint64_t packet_count;
  uint64_t failure_count;
};
// Unlike netlink, this does not wait for the kernel's RTNL lock. Empty if no device has that name any more.
std::optional<TransmitCounts> read_transmit_counts(const Interface& interface);

}  // namespace syntick
