// A network device's driver and settings, as ethtool shows them. Every function throws std::system_error.
#pragma once

#include <string>

#include "base/interface.hpp"
#include "packet/ethernet.hpp"

namespace syntick {

MacAddress get_mac_address(const Interface& interface);
std::string get_driver_name(const Interface& interface);
uint32_t get_receive_queue_count(const Interface& interface);
bool has_checksum_offload(const Interface& interface);
bool has_large_receive_offload(const Interface& interface);

// Whether the device removes VLAN tags before XDP sees them, and cannot be told to stop.
bool has_fixed_vlan_stripping(const Interface& interface);
// Returns whether a setting changed.
bool disable_vlan_stripping(const Interface& interface);
// Makes the transmit rings as large as the receive rings, if the driver allows. Most drivers reset the link.
// Returns the new number of descriptors, or 0 if it is unchanged.
uint32_t enlarge_transmit_rings(const Interface& interface);

// The sum of the driver's own counters of XDP frames that it could not transmit. Few drivers have any.
uint64_t count_xdp_transmit_failures(const Interface& interface);
// The frames that found a receive ring full, if `driver` leaves them out of Link::overflow_count.
uint64_t count_unlisted_overflows(const Interface& interface, std::string_view driver);

}  // namespace syntick
