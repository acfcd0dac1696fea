// The filter's interface and the devices around it, at one instant.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/link.hpp"

namespace syntick {

// A device whose driver runs the XDP program.
struct Member : Link {
  std::string driver;
  uint32_t queue_count = 0;
};

struct Topology {
  Link interface;
  // Whether the kernel also runs the interface's program on other devices, as it does for a bond.
  bool is_aggregate = false;
  std::vector<Member> members;  // the interface alone, unless is_aggregate
  std::optional<Link> master;
  std::optional<Link> parent;  // of a VLAN or macvlan device
  std::vector<Link> vlans;     // the VLAN devices on the interface

  // The interface and its VLANs.
  std::vector<Interface> list_links() const;
  uint32_t count_queues() const;
  // The largest keyring MSS whose segments fit the interface and every member.
  uint32_t get_max_mss() const;
};

// Throws std::system_error, also if `interface` no longer exists.
Topology read_topology(const Interface& interface);

}  // namespace syntick
