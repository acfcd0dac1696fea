// An interface of this network namespace.
#pragma once

#include <net/if.h>

#include <cstdint>
#include <string>
#include <vector>

namespace syntick {

struct Interface {
  std::string name;
  uint32_t index = 0;
};

// Throws InputError unless this network namespace has an Ethernet interface of that name.
Interface find_interface(const std::string& name);
// The same for any link type.
Interface find_any_interface(const std::string& name);
// Those of this network namespace.
std::vector<Interface> list_interfaces();

// Throws if another device has taken the name of `interface`. A node's programs ended with the old device,
// and loading them again needs a new process's capabilities.
void require_same_interface(const Interface& interface);

// An ARPHRD_ constant.
uint16_t get_link_type(const Interface& interface);
uint32_t get_mtu(const Interface& interface);

// Runs the interface ioctl `request` on the device `name`, and returns its result.
ifreq control_interface(const std::string& name, unsigned long request, ifreq arguments = {});

}  // namespace syntick
