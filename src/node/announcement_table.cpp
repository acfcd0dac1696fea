#include "node/announcement_table.hpp"

#include <linux/rtnetlink.h>

#include <algorithm>

#include "base/errors.hpp"
#include "base/log.hpp"
#include "base/route.hpp"
#include "base/services.hpp"
#include "base/system_call.hpp"
#include "base/toml.hpp"

namespace syntick {
namespace {

void validate_table_id(uint32_t table_id) {
  if (table_id >= RT_TABLE_COMPAT && table_id <= RT_TABLE_LOCAL) {
    throw InputError(
        fmt::format("announce_table {} is one of Linux's own; use an unused table, such as 100", table_id));
  }
}

// A repeatable key is one value or an array.
std::vector<TomlValue> list_values(const TomlValue& value) {
  return value.get_type() == TomlValue::Type::kArray ? value.get_elements() : std::vector{value};
}

}  // namespace

void declare_announcement_option(OptionSet& options, uint32_t& table_id) {
  options
      .add_integer("announce-table", "Kernel routing table from which the BGP speaker announces; 0 for none",
                   table_id, 0, INT32_MAX)
      .set_reloadable(table_id);
  options.add_validator([&table_id] { validate_table_id(table_id); });
}

void declare_filter_announcement_options(OptionSet& options, FilterAnnouncement& announcement) {
  declare_announcement_option(options, announcement.table_id);
  options
      .add_option("announce-address", "ADDRESS", "What `filter announce` announces instead of the services",
                  [&](const std::string& text) { announcement.addresses.push_back(parse_address(text)); })
      .set_repeatable()
      .set_reloadable(announcement.addresses);
}

FilterAnnouncement read_filter_announcement(const std::string& config_path) {
  const TomlValue config = read_toml_file(config_path);
  FilterAnnouncement announcement;
  announcement.table_id = config.get_member("announce_table").get_integer(1, INT32_MAX);
  validate_table_id(announcement.table_id);
  const TomlValue* own_addresses = config.find_member("announce_address");
  for (const TomlValue& value : list_values(own_addresses ? *own_addresses : config.get_member("service"))) {
    const Address address =
        own_addresses ? value.parse_string(parse_address) : value.parse_string(parse_service).address;
    if (std::ranges::count(announcement.addresses, address) == 0) announcement.addresses.push_back(address);
  }
  return announcement;
}

std::vector<Address> AnnouncementTable::list_addresses() const {
  std::vector<Address> addresses;
  for (const uint8_t family : {AF_INET, AF_INET6}) {
    NetlinkSocket socket(NETLINK_ROUTE);
    socket.allow_concurrent_changes();
    // Otherwise Linux ignores the filter, and dumps every table.
    const int is_strict = 1;
    check_system_call(setsockopt(socket.get_descriptor(), SOL_NETLINK, NETLINK_GET_STRICT_CHK, &is_strict,
                                 sizeof(is_strict)),
                      "cannot filter a dump of routes");
    rtmsg request{};
    request.rtm_family = family;
    request.rtm_type = RTN_BLACKHOLE;
    socket.request_dump(
        RTM_GETROUTE, request, fmt::format("list routing table {}", id_),
        [&](const nlmsghdr& reply) {
          const auto& route = *static_cast<const rtmsg*>(mnl_nlmsg_get_payload(&reply));
          const Prefix prefix = load_prefix(route.rtm_family, parse_attributes(reply, sizeof(rtmsg))[RTA_DST],
                                            route.rtm_dst_len);
          if (prefix.length == 128) addresses.push_back(prefix.address);
        },
        [&](nlmsghdr& message) { mnl_attr_put_u32(&message, RTA_TABLE, id_); });
  }
  return addresses;
}

void AnnouncementTable::announce_address(const Address& address, std::string_view reason) const {
  change_route(RTM_NEWROUTE, NLM_F_CREATE | NLM_F_REPLACE, address, "announce");
  log_info("announced {}: {}", format_address(address), reason);
}

void AnnouncementTable::withdraw_address(const Address& address, std::string_view reason) const {
  change_route(RTM_DELROUTE, 0, address, "withdraw");
  log_info("withdrew {}: {}", format_address(address), reason);
}

void AnnouncementTable::change_route(uint16_t type, uint16_t flags, const Address& address,
                                     std::string_view operation) const {
  const size_t address_size = address.is_ipv4() ? 4 : 16;
  rtmsg request{};
  request.rtm_family = get_family(address);
  request.rtm_dst_len = 8 * address_size;
  request.rtm_protocol = RTPROT_BOOT;  // as of `ip route add`; BGP speakers ignore some others
  request.rtm_type = RTN_BLACKHOLE;
  NetlinkSocket(NETLINK_ROUTE)
      .request_dump(
          type, request, fmt::format("{} {} in routing table {}", operation, format_address(address), id_),
          [](const nlmsghdr&) {},
          [&](nlmsghdr& message) {
            message.nlmsg_flags = NLM_F_REQUEST | NLM_F_ACK | flags;
            mnl_attr_put_u32(&message, RTA_TABLE, id_);
            mnl_attr_put(&message, RTA_DST, address_size, std::end(address.words) - address_size / 4);
          });
}

}  // namespace syntick
