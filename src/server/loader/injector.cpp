#include "server/loader/injector.hpp"

#include <linux/if_tun.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <fstream>

#include "base/link.hpp"
#include "base/system_call.hpp"
#include "base/tun_device.hpp"
#include "packet/ethernet.hpp"
#include "packet/write.hpp"
#include "server/loader/attachment.hpp"

namespace syntick::server {
namespace {

constexpr std::string_view kDevicePrefix = "syntick";

[[noreturn]] void throw_second_server() {
  throw std::runtime_error(
      "another `syntick server` process runs in this network namespace; stop it, and give one process all "
      "the "
      "interfaces, as in interface = [\"eth0\", \"eth1\"]");
}

}  // namespace

std::vector<Interface> list_injection_devices() {
  std::vector<Interface> devices = list_interfaces();
  std::erase_if(devices, [](const Interface& device) {
    return !device.name.starts_with(kDevicePrefix) ||
           device.name.find_first_not_of("0123456789", kDevicePrefix.size()) != std::string::npos ||
           read_link(device.index).kind != "tun";
  });
  return devices;
}

// Release 0.3 names its devices in the same way, so either excludes the other.
Injector::Injector(const Interface& first_interface) try
    : Injector(fmt::format("{}{}", kDevicePrefix, first_interface.index)) {
  first_interface_index_ = first_interface.index;
  if (list_injection_devices().size() > 1) throw_second_server();
} catch (const std::system_error& error) {
  if (error.code() != std::errc::device_or_resource_busy) throw;
  throw_second_server();
}

Injector::Injector() : Injector(std::string("syntickcheck%d")) {}

Injector::Injector(std::string name) : name_(std::move(name)), device_(create_tun_device(name_, IFF_TAP)) {
  // Optional: without it the device gets an unused link-local address.
  std::ofstream(fmt::format("/proc/sys/net/ipv6/conf/{}/disable_ipv6", name_)) << 1;
}

void Injector::attach_program(int program) const { attach_first(if_nametoindex(name_.c_str()), program); }

void Injector::set_device_up() const try {
  if ((control_interface(name_, SIOCGIFFLAGS).ifr_flags & IFF_UP) != 0) return;
  ifreq request{};
  request.ifr_flags = IFF_UP | IFF_NOARP;
  control_interface(name_, SIOCSIFFLAGS, request);
} catch (const std::system_error& error) {
  if (error.code() != std::errc::no_such_device) throw;
  // The heartbeat of a process that cannot inject would keep the program from resetting lost sessions.
  throw std::runtime_error(
      fmt::format("the TAP device {} was deleted or renamed; restart the process", name_));
}

bool Injector::inject_bare_ack(const Deferral& deferral, Stage stage) const {
  const auto index = load_raw<uint32_t>(deferral.origin.bytes + kOriginInterfaceOffset);
  return inject_segment(deferral.make_bare_ack(), index != 0 ? index : first_interface_index_,
                        deferral.origin.bytes, stage);
}

bool Injector::inject_segment(const Segment& segment, uint32_t interface_index, const uint8_t* mac_addresses,
                              Stage stage) const {
  uint8_t frame[kEthernetHeaderSize + kMaxHeadersSize + sizeof(InjectionTrailer)];
  std::copy_n(mac_addresses, 2 * kMacAddressSize, frame);
  store_be16(frame + 2 * kMacAddressSize, segment.flow.is_ipv4() ? kEtherTypeIpv4 : kEtherTypeIpv6);
  const uint32_t size = kEthernetHeaderSize + write_segment(segment, nullptr, frame + kEthernetHeaderSize);
  store_raw(frame + size, InjectionTrailer{interface_index, static_cast<uint32_t>(stage)});
  return write(device_.get(), frame, size + sizeof(InjectionTrailer)) >= 0;
}

}  // namespace syntick::server
