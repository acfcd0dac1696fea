#include "frames/interface_guard.hpp"

#include <fcntl.h>
#include <ifaddrs.h>
#include <sched.h>

#include <cstring>
#include <memory>

#include "base/endpoint.hpp"
#include "base/errors.hpp"
#include "base/file_descriptor.hpp"
#include "base/link.hpp"
#include "base/system_call.hpp"
#include "model/lab_addresses.hpp"

namespace syntick::lab {

void enter_network_namespace(const std::string& path) {
  const FileDescriptor file(
      check_system_call(open(path.c_str(), O_RDONLY | O_CLOEXEC), "cannot open {}", path));
  check_system_call(setns(file.get(), CLONE_NEWNET), "cannot enter the network namespace {}", path);
}

void require_lab_namespace() {
  ifaddrs* entries = nullptr;
  check_system_call(getifaddrs(&entries), "getifaddrs");
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(entries, freeifaddrs);
  const Prefix link_local = parse_prefix("fe80::/10");
  for (const ifaddrs* entry = entries; entry != nullptr; entry = entry->ifa_next) {
    const int family = entry->ifa_addr == nullptr ? AF_UNSPEC : entry->ifa_addr->sa_family;
    if (family != AF_INET && family != AF_INET6) continue;
    SocketAddress socket_address;
    std::memcpy(socket_address.get(), entry->ifa_addr,
                family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6));
    const Address address = socket_address.to_endpoint().address;
    if (is_lab_address(address) || is_loopback(address) || link_local.contains(address)) continue;
    throw InputError(fmt::format("this is not a lab namespace: {} has the address {}, outside {}",
                                 entry->ifa_name, format_address(address), kLabRangesText));
  }
}

Interface find_lab_interface(const std::string& name) {
  Interface interface = find_interface(name);
  if (!name.starts_with("lab") || read_link(interface.index).kind != "veth") {
    throw InputError(
        fmt::format("interface '{}' is not the lab's: expected a veth whose name starts with \"lab\"", name));
  }
  require_lab_namespace();
  return interface;
}

}  // namespace syntick::lab
