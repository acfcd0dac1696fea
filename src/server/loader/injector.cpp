#include "server/loader/injector.hpp"

#include <linux/if_tun.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <fstream>

#include "base/system_call.hpp"
#include "base/tun_device.hpp"
#include "packet/ethernet.hpp"
#include "packet/write.hpp"
#include "server/loader/attachment.hpp"

namespace syntick::server {
namespace {

std::string get_device_name(uint32_t interface_index) { return fmt::format("syntick{}", interface_index); }

}  // namespace

Injector::Injector(const Interface& interface) try : Injector(get_device_name(interface.index)) {
} catch (const std::system_error& error) {
  if (error.code() != std::errc::device_or_resource_busy) throw;
  throw std::runtime_error(
      fmt::format("another `syntick server` process serves interface {}; stop it first", interface.name));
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
  return inject_segment(deferral.make_bare_ack(), deferral.origin.bytes, stage);
}

bool Injector::inject_segment(const Segment& segment, const uint8_t* mac_addresses, Stage stage) const {
  uint8_t frame[kEthernetHeaderSize + kMaxHeadersSize + sizeof(stage)];
  std::copy_n(mac_addresses, 2 * kMacAddressSize, frame);
  store_be16(frame + 2 * kMacAddressSize, segment.flow.is_ipv4() ? kEtherTypeIpv4 : kEtherTypeIpv6);
  const uint32_t size = kEthernetHeaderSize + write_segment(segment, nullptr, frame + kEthernetHeaderSize);
  frame[size] = static_cast<uint8_t>(stage);  // the IP layer discards it as padding
  return write(device_.get(), frame, size + sizeof(stage)) >= 0;
}

bool has_server_process(uint32_t interface_index) {
  return if_nametoindex(get_device_name(interface_index).c_str()) != 0;
}

}  // namespace syntick::server
