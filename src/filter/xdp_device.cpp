#include "filter/xdp_device.hpp"

#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <system_error>

#include "base/errors.hpp"
#include "base/log.hpp"

namespace syntick {
namespace {

// The result is zero if the driver does not implement `command`.
template <class Result>
Result query_ethtool(const Interface& interface, uint32_t command) {
  Result result{};
  result.cmd = command;
  ifreq request{};
  request.ifr_data = reinterpret_cast<char*>(&result);
  try {
    control_interface(interface.name, SIOCETHTOOL, request);
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::operation_not_supported) throw;
  }
  return result;
}

}  // namespace

MacAddress get_mac_address(const Interface& interface) {
  const ifreq result = control_interface(interface.name, SIOCGIFHWADDR);
  return load_mac_address(reinterpret_cast<const uint8_t*>(result.ifr_hwaddr.sa_data));
}

std::string get_driver_name(const Interface& interface) {
  return query_ethtool<ethtool_drvinfo>(interface, ETHTOOL_GDRVINFO).driver;
}

uint32_t get_receive_queue_count(const Interface& interface) {
  const auto channels = query_ethtool<ethtool_channels>(interface, ETHTOOL_GCHANNELS);
  return std::max(channels.combined_count + channels.rx_count, 1U);
}

uint32_t get_driver_ring_size(const Interface& interface) {
  return query_ethtool<ethtool_ringparam>(interface, ETHTOOL_GRINGPARAM).rx_pending;
}

bool is_link_up(const Interface& interface) {
  return (control_interface(interface.name, SIOCGIFFLAGS).ifr_flags & IFF_RUNNING) != 0;
}

void check_offload_settings(const Interface& interface) {
  if (get_driver_name(interface) == "veth") {
    // Only the peer's settings matter, but it is in another namespace. This end shows if they were changed.
    if (query_ethtool<ethtool_value>(interface, ETHTOOL_GTXCSUM).data == 0) return;
    throw InputError(fmt::format(
        "interface '{0}' is a veth with tx-checksumming on, so XDP would see unfinished checksums; run "
        "`ethtool -K {0} tx off` here and `ethtool -K PEER tx off txvlan off gro on` on its peer",
        interface.name));
  }
  if ((query_ethtool<ethtool_value>(interface, ETHTOOL_GFLAGS).data & ETH_FLAG_RXVLAN) != 0) {
    log_warning(
        "interface '{0}' removes VLAN tags before XDP sees them; if the router tags diverted traffic, run "
        "`ethtool -K {0} rxvlan off`",
        interface.name);
  }
}

}  // namespace syntick
