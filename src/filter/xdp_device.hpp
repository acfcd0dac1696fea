// What the AF_XDP transport needs to know about a network interface.
#pragma once

#include <string>

#include "base/interface.hpp"
#include "packet/ethernet.hpp"

namespace syntick {

MacAddress get_mac_address(const Interface& interface);
std::string get_driver_name(const Interface& interface);
uint32_t get_receive_queue_count(const Interface& interface);
// The number of frames that the driver keeps in the hardware ring of each receive queue.
uint32_t get_driver_ring_size(const Interface& interface);
bool is_link_up(const Interface& interface);

// Throws InputError, or logs a warning, for offload settings that change the frames an XDP program sees.
void check_offload_settings(const Interface& interface);

}  // namespace syntick
