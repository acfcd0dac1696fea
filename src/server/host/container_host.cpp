#include "server/host/container_host.hpp"

#include <linux/if_link.h>
#include <linux/rtnetlink.h>

#include <system_error>

#include "base/netlink.hpp"
#include "base/services.hpp"

namespace syntick::server {
namespace {

// Finds the device. Each other name has a service after it.
constexpr char kNamePrefix[] = "syntick-serves-";

void change_name(uint16_t message_type, const std::string& device_name, const std::string& name) {
  NetlinkSocket(NETLINK_ROUTE)
      .request_object(message_type, ifinfomsg{}, "change an alternative name of the TAP device", {},
                      [&](nlmsghdr& request) {
                        mnl_attr_put_strz(&request, IFLA_IFNAME, device_name.c_str());
                        nlattr* names = mnl_attr_nest_start(&request, IFLA_PROP_LIST);
                        mnl_attr_put_strz(&request, IFLA_ALT_IFNAME, name.c_str());
                        mnl_attr_nest_end(&request, names);
                      });
}

}  // namespace

void ServicePublisher::publish_services(const std::vector<ServiceReport>& services) {
  std::set<std::string> names;
  for (const ServiceReport& report : services) {
    if (report.is_beside_nat && report.policy != Policy::kStock)
      names.insert({kNamePrefix, kNamePrefix + format_service(report.service)});
  }
  for (const std::string& name : std::set(names_)) {
    if (names.contains(name)) continue;
    names_.erase(name);
    change_name(RTM_DELLINKPROP, device_name_, name);
  }
  for (const std::string& name : names) {
    if (names_.contains(name)) continue;
    change_name(RTM_NEWLINKPROP, device_name_, name);
    names_.insert(name);
  }
}

std::vector<Service> read_host_services(int32_t namespace_id) try {
  std::vector<Service> services;
  const auto add_services = [&](const nlmsghdr& reply) {
    for (const nlattr* entry :
         list_nested_attributes(parse_attributes(reply, sizeof(ifinfomsg))[IFLA_PROP_LIST])) {
      const std::string_view name = mnl_attr_get_str(entry);
      if (name.starts_with(kNamePrefix) && name != kNamePrefix)
        services.push_back(parse_service(name.substr(sizeof(kNamePrefix) - 1)));
    }
  };
  NetlinkSocket(NETLINK_ROUTE)
      .request_object(RTM_GETLINK, ifinfomsg{}, "look for a server on the container's host", add_services,
                      [&](nlmsghdr& request) {
                        mnl_attr_put_u32(&request, IFLA_TARGET_NETNSID, namespace_id);
                        mnl_attr_put_strz(&request, IFLA_ALT_IFNAME, kNamePrefix);
                      });
  return services;
} catch (const std::system_error& error) {
  if (error.code() != std::errc::no_such_device) throw;
  return {};
}

}  // namespace syntick::server
