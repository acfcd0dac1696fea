#include "server/host/virtual_services.hpp"

#include <fstream>
#include <limits>

#include "base/endpoint.hpp"

namespace syntick::server {

// The lines are such as "TCP  C0000201:01BB rr", "TCP  [2001:0db8:...:0001]:01BB rr" and "FWM  00000007 rr".
VirtualServices read_virtual_services() {
  const auto parse_hex = [](const std::string& text) {
    return static_cast<uint32_t>(std::strtoul(text.c_str(), nullptr, 16));
  };
  VirtualServices services;
  std::ifstream table("/proc/net/ip_vs");  // absent without the module
  for (std::string kind, name; table >> kind >> name;
       table.ignore(std::numeric_limits<std::streamsize>::max(), '\n')) {
    if (kind == "FWM") services.marks.insert(parse_hex(name));
    if (kind != "TCP") continue;
    const size_t separator = name.rfind(':');
    const Address address = name.starts_with('[')
                                ? parse_address(name.substr(1, separator - 2))
                                : Address{{0, 0, Address::kIpv4Marker, htonl(parse_hex(name))}};
    services.endpoints.push_back({address, static_cast<uint16_t>(parse_hex(name.substr(separator + 1)))});
  }
  return services;
}

}  // namespace syntick::server
