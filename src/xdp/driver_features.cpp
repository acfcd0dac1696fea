#include "xdp/driver_features.hpp"

#include <linux/genetlink.h>
#include <linux/if_ether.h>

#include <fmt/core.h>

#include "base/netlink.hpp"
#include "xdp/device.hpp"

namespace syntick {
namespace {

// From linux/netdev.h, which is newer than Debian 12's headers.
constexpr uint8_t kGetDeviceCommand = 1;
constexpr uint16_t kInterfaceIndexAttribute = 1;
constexpr uint16_t kXdpFeaturesAttribute = 3;
constexpr uint64_t kNativeXdpFeature = 1 << 0;
constexpr uint64_t kMultiBufferFeature = 1 << 5;

// By interface index. Empty before Linux 6.3.
std::map<uint32_t, uint64_t> read_xdp_features() {
  NetlinkSocket socket(NETLINK_GENERIC);
  std::optional<uint16_t> family_id;
  socket.request_dump(
      GENL_ID_CTRL, genlmsghdr{CTRL_CMD_GETFAMILY, 1, 0}, "list the netlink families",
      [&](const nlmsghdr& message) {
        NetlinkAttributes attributes = parse_attributes(message, sizeof(genlmsghdr));
        if (std::string_view(mnl_attr_get_str(attributes.at(CTRL_ATTR_FAMILY_NAME))) == "netdev")
          family_id = mnl_attr_get_u16(attributes.at(CTRL_ATTR_FAMILY_ID));
      });
  std::map<uint32_t, uint64_t> features;
  if (!family_id) return features;
  socket.request_dump(*family_id, genlmsghdr{kGetDeviceCommand, 1, 0}, "read the drivers' XDP features",
                      [&](const nlmsghdr& message) {
                        NetlinkAttributes attributes = parse_attributes(message, sizeof(genlmsghdr));
                        features[mnl_attr_get_u32(attributes.at(kInterfaceIndexAttribute))] =
                            mnl_attr_get_u64(attributes.at(kXdpFeaturesAttribute));
                      });
  return features;
}

// For a driver that keeps each frame in one buffer. Most use a page, less the kernel's headroom and tailroom.
uint32_t get_single_buffer_mtu(const std::string& driver) {
  const std::map<std::string, uint32_t> limits = {{"igb", 3046}, {"igc", ETH_DATA_LEN}, {"ixgbe", 3050}};
  return limits.contains(driver) ? limits.at(driver) : 3498;
}

std::optional<std::string> find_driver_problem(const Topology& topology, const Member& member,
                                               uint64_t features) {
  if ((features & kNativeXdpFeature) == 0) {
    return fmt::format("{} (driver {}) has no native XDP; {}", member.name, member.driver,
                       member.driver == "veth"
                           ? "give it as many receive queues as its peer has transmit queues"
                           : "use a device whose driver has it");
  }
  const uint32_t max_mtu = get_single_buffer_mtu(member.driver);
  if ((features & kMultiBufferFeature) == 0 && member.mtu > max_mtu) {
    return fmt::format("{} (driver {}) has no native XDP above MTU {}; run `ip link set {} mtu {}`",
                       member.name, member.driver, max_mtu, topology.interface.name, ETH_DATA_LEN);
  }
  if ((member.driver == "ixgbe" || member.driver == "mlx5_core") && has_large_receive_offload(member)) {
    return fmt::format("{0} (driver {1}) has no native XDP with LRO; run `ethtool -K {0} lro off`",
                       member.name, member.driver);
  }
  return std::nullopt;
}

}  // namespace

void check_driver_features(const Topology& topology, HostCheck& check) {
  const std::map<uint32_t, uint64_t> features = read_xdp_features();
  for (const Member& member : topology.members) {
    if (!features.contains(member.index)) {
      check.omissions.push_back(
          fmt::format("whether {} has native XDP: Linux tells from 6.3 on", member.name));
    } else if (auto problem = find_driver_problem(topology, member, features.at(member.index))) {
      check.problems.push_back(*problem);
    }
  }
}

}  // namespace syntick
