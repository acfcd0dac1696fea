#include "base/interface.hpp"

#include <net/if_arp.h>
#include <sys/ioctl.h>

#include <memory>

#include "base/errors.hpp"
#include "base/file_descriptor.hpp"
#include "base/system_call.hpp"

namespace syntick {

std::vector<Interface> list_interfaces() {
  const std::unique_ptr<struct if_nameindex, decltype(&if_freenameindex)> entries(if_nameindex(),
                                                                                  if_freenameindex);
  check_system_call(entries ? 0 : -1, "cannot list the network interfaces");
  std::vector<Interface> interfaces;
  for (const auto* entry = entries.get(); entry->if_index != 0; ++entry)
    interfaces.push_back({entry->if_name, entry->if_index});
  return interfaces;
}

Interface find_any_interface(const std::string& name) {
  const uint32_t index = if_nametoindex(name.c_str());
  if (index == 0) {
    throw InputError(
        fmt::format("interface '{}' does not exist; set --interface to a name from `ip link`", name));
  }
  return {name, index};
}

void require_same_interface(const Interface& interface) {
  const uint32_t index = if_nametoindex(interface.name.c_str());
  if (index == 0 || index == interface.index) return;
  throw std::runtime_error(fmt::format("interface {} was recreated; restart the process", interface.name));
}

uint16_t get_link_type(const Interface& interface) {
  return control_interface(interface.name, SIOCGIFHWADDR).ifr_hwaddr.sa_family;
}

Interface find_interface(const std::string& name) {
  Interface interface = find_any_interface(name);
  if (get_link_type(interface) != ARPHRD_ETHER) {
    throw InputError(
        fmt::format("interface '{}' is not Ethernet; set --interface to the Ethernet, bond or VLAN "
                    "device that receives the services' packets",
                    name));
  }
  return interface;
}

uint32_t get_mtu(const Interface& interface) { return control_interface(interface.name, SIOCGIFMTU).ifr_mtu; }

ifreq control_interface(const std::string& name, unsigned long request, ifreq arguments) {
  const FileDescriptor control(
      check_system_call(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "cannot create a socket"));
  name.copy(arguments.ifr_name, IFNAMSIZ - 1);
  check_system_call(ioctl(control.get(), request, &arguments), "cannot run ioctl {:#x} on interface {}",
                    request, name);
  return arguments;
}

}  // namespace syntick
