// An Ethernet interface of this network namespace.
#pragma once

#include <net/if.h>

#include <cstdint>
#include <string>

namespace syntick {

struct Interface {
  std::string name;
  uint32_t index = 0;
};

// Throws InputError unless this network namespace has an Ethernet interface of that name.
Interface find_interface(const std::string& name);

uint32_t get_mtu(const Interface& interface);

// Runs the interface ioctl `request` on the device `name`, and returns its result.
ifreq control_interface(const std::string& name, unsigned long request, ifreq arguments = {});

}  // namespace syntick
