#include "fleet/probes/probe_network.hpp"

#include <linux/if_tun.h>
#include <linux/rtnetlink.h>
#include <net/route.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <cstring>
#include <fstream>

#include "base/endpoint.hpp"
#include "base/interface.hpp"
#include "base/route.hpp"
#include "base/system_call.hpp"
#include "base/tun_device.hpp"
#include "cookie/cookie.hpp"
#include "fleet/probes/probe_diagnosis.hpp"
#include "packet/write.hpp"

namespace syntick {
namespace {

constexpr std::string_view kTunNamePrefix = "syntick-probe";
constexpr int kRawReceiveBufferSize = 1 << 20;
constexpr int kMaxPacketsPerRead = 4096;

uint32_t get_ip_header_size(const Address& address) {
  return address.is_ipv4() ? kIpv4HeaderSize : kIpv6HeaderSize;
}

FileDescriptor open_socket(const Address& address, int type, int protocol = 0) {
  return FileDescriptor(socket(get_family(address), type | SOCK_NONBLOCK | SOCK_CLOEXEC, protocol));
}

int bind_to_interface(const FileDescriptor& socket, const std::string& name) {
  return name.empty() ? 0 : setsockopt(socket.get(), SOL_SOCKET, SO_BINDTODEVICE, name.data(), name.size());
}

Route find_route(const Address& address) {
  NetlinkSocket socket(NETLINK_ROUTE);
  return look_up_route(socket, {address});
}

bool is_neighbour(const Address& address) { return find_route(address).is_connected; }

// The route ends with the device.
void add_host_route(const Address& address, std::string interface_name) {
  const SocketAddress destination({address, 0});
  rtentry ipv4_route{};
  std::memcpy(&ipv4_route.rt_dst, destination.get(), sizeof(ipv4_route.rt_dst));
  ipv4_route.rt_flags = RTF_UP | RTF_HOST;
  ipv4_route.rt_dev = interface_name.data();
  in6_rtmsg ipv6_route{};
  std::memcpy(&ipv6_route.rtmsg_dst, address.words, sizeof(address));
  ipv6_route.rtmsg_dst_len = 128;
  ipv6_route.rtmsg_flags = RTF_UP;
  ipv6_route.rtmsg_ifindex = static_cast<int>(if_nametoindex(interface_name.c_str()));
  const FileDescriptor socket = open_socket(address, SOCK_DGRAM);
  const int result =
      ioctl(socket.get(), SIOCADDRT, address.is_ipv4() ? static_cast<void*>(&ipv4_route) : &ipv6_route);
  if (errno != EEXIST)
    check_system_call(result, "cannot route {} to {}", format_address(address), interface_name);
}

}  // namespace

HostProbeNetwork::HostProbeNetwork(const Inventory& inventory) : interface_name_(inventory.probe_interface) {
  for (const InventoryNode& filter : select_filters(inventory.nodes))
    filter_addresses_.push_back(parse_address(filter.route_address));
}

std::string HostProbeNetwork::update_services(std::span<const Endpoint> services) {
  std::string error_text;
  for (const auto& [address, port] : services) {
    try {
      const bool is_router = is_router_of(address);
      // A router may lose its route for a while, so only a raw socket is replaced.
      if (const Link* link = find_link(address);
          link != nullptr && !(is_router && link->raw_socket.is_open()))
        continue;
      std::erase_if(links_, [&service = address](const Link& link) { return link.service == service; });
      links_.push_back(is_router ? open_tun_link(address) : open_raw_link(address));
    } catch (const std::system_error& error) {
      const bool lacks_privilege = error.code() == std::errc::operation_not_permitted;
      error_text = fmt::format(
          "{}; {}", error.what(),
          lacks_privilege ? "probes need CAP_NET_RAW, or on the router CAP_NET_ADMIN" : kProbePathAdvice);
    }
  }
  return error_text;
}

bool HostProbeNetwork::is_router_of(const Address& service) const {
  bool is_forwarding = false;
  std::ifstream(fmt::format("/proc/sys/net/ipv{}/conf/all/forwarding", service.is_ipv4() ? 4 : 6)) >>
      is_forwarding;
  if (!is_forwarding || !interface_name_.empty()) return false;
  // A host with containers forwards too.
  const Route route = find_route(service);
  return route.type == RTN_UNICAST && route.prefix_length != 0 &&
         (route.prefix_length == (service.is_ipv4() ? 32 : 128) ||
          std::ranges::any_of(filter_addresses_, is_neighbour));
}

HostProbeNetwork::Link HostProbeNetwork::open_raw_link(const Address& service) const {
  const auto check_result = [&](int result) {
    return check_system_call(result, "cannot probe {}", format_address(service));
  };
  FileDescriptor socket = open_socket(service, SOCK_RAW, IPPROTO_TCP);
  check_result(socket.get());
  check_result(bind_to_interface(socket, interface_name_));
  check_result(setsockopt(socket.get(), SOL_SOCKET, SO_RCVBUF, &kRawReceiveBufferSize, sizeof(int)));
  const SocketAddress destination({service, 0});
  check_result(connect(socket.get(), destination.get(), destination.get_size()));
  const Address source = get_local_endpoint(socket.get()).address;
  if (source == service) {
    throw std::system_error(std::make_error_code(std::errc::address_in_use),
                            fmt::format("cannot probe {} from one of its servers", format_address(service)));
  }
  return {service, source, std::move(socket)};
}

HostProbeNetwork::Link HostProbeNetwork::open_tun_link(const Address& service) {
  if (!tun_.is_open()) {
    tun_name_ = fmt::format("{}%d", kTunNamePrefix);
    tun_ = create_tun_device(tun_name_, IFF_TUN);
    ifreq request{};
    request.ifr_flags = IFF_UP | IFF_NOARP;
    control_interface(tun_name_, SIOCSIFFLAGS, request);
    request.ifr_qlen = kMaxPacketsPerRead;
    control_interface(tun_name_, SIOCSIFTXQLEN, request);
  }
  // Linux numbers the devices of concurrent commands. No player has an address in these reserved ranges.
  const int host_number = std::stoi(tun_name_.substr(kTunNamePrefix.size())) + 1;
  const Address source =
      parse_address((service.is_ipv4() ? "198.18.255." : "2001:db8:0:ff::") + std::to_string(host_number));
  add_host_route(source, tun_name_);
  return {service, source};
}

void HostProbeNetwork::set_next_hops(std::vector<Address> next_hops) {
  if (next_hops == next_hops_) return;
  next_hops_ = std::move(next_hops);
  const bool is_usable = !next_hops_.empty() && std::ranges::all_of(next_hops_, [&](const Address& address) {
    return address.is_ipv4() == next_hops_[0].is_ipv4() && is_neighbour(address);
  });
  next_hop_socket_ = is_usable ? open_socket(next_hops_[0], SOCK_RAW, IPPROTO_RAW) : FileDescriptor();
}

void HostProbeNetwork::receive_packets(const std::function<void(PacketView)>& handle_packet) {
  uint8_t buffer[kIpv6HeaderSize + UINT16_MAX];
  // A raw IPv6 socket delivers no IP header.
  const auto read_packets = [&](const FileDescriptor& input, const Link* ipv6_link) {
    const uint32_t offset = ipv6_link != nullptr ? kIpv6HeaderSize : 0;
    for (int count = 0; input.is_open() && count < kMaxPacketsPerRead; ++count) {
      const ssize_t size = read(input.get(), buffer + offset, UINT16_MAX);
      if (size < 0 && errno == EAGAIN) return;
      if (size < 0 && errno == EBADFD) throw std::runtime_error(tun_name_ + " was deleted");
      if (size < 0) continue;  // an ICMP error
      if (ipv6_link != nullptr)
        write_ip_header({.flow = {ipv6_link->service, ipv6_link->source, 0, 0}}, size, buffer);
      handle_packet({buffer, offset + static_cast<uint32_t>(size)});
    }
  };
  read_packets(tun_, nullptr);
  for (const Link& link : links_) read_packets(link.raw_socket, link.service.is_ipv4() ? nullptr : &link);
}

bool HostProbeNetwork::open_flow(Flow& flow) {
  const Link* link = find_link(flow.destination);
  if (link == nullptr) return false;
  flow.source = link->source;
  if (!link->raw_socket.is_open()) return true;
  if (const auto entry = find_port(flow); entry != reserved_ports_.end()) {
    ++entry->second.flow_count;
    return true;
  }
  // A listener that drops every routed packet for its TTL keeps Linux from resetting the handshake.
  constexpr int kMinTtl = 255;
  const auto [level, option] =
      flow.is_ipv4() ? std::pair(SOL_IP, IP_MINTTL) : std::pair(SOL_IPV6, IPV6_MINHOPCOUNT);
  const Endpoint endpoint{flow.source, flow.source_port};
  const SocketAddress address(endpoint);
  FileDescriptor listener = open_socket(flow.source, SOCK_STREAM);
  if (!listener.is_open() || setsockopt(listener.get(), level, option, &kMinTtl, sizeof(kMinTtl)) != 0 ||
      bind_to_interface(listener, interface_name_) != 0 ||
      bind(listener.get(), address.get(), address.get_size()) != 0 || listen(listener.get(), 0) != 0) {
    // If this machine has lost the address, the next update selects another.
    if (errno == EADDRNOTAVAIL) std::erase_if(links_, [&](const Link& other) { return &other == link; });
    return false;
  }
  reserved_ports_.emplace(flow.source_port, ReservedPort{endpoint, std::move(listener)});
  return true;
}

void HostProbeNetwork::close_flow(const Flow& flow) {
  const auto entry = find_port(flow);
  if (entry != reserved_ports_.end() && --entry->second.flow_count == 0) reserved_ports_.erase(entry);
}

// A failure is packet loss, as on any link.
void HostProbeNetwork::send_packet(const Segment& segment, PacketView packet) {
  const Flow& flow = segment.flow;
  const Link* link = find_link(flow.destination);
  if (link == nullptr) return;
  const bool is_raw = link->raw_socket.is_open();
  if (!is_raw && segment.traffic_class == 0 && next_hop_socket_.is_open() &&
      flow.is_ipv4() == next_hops_[0].is_ipv4()) {
    const SocketAddress next_hop({next_hops_[hash_flow({}, flow, 0) % next_hops_.size()], 0});
    sendto(next_hop_socket_.get(), packet.data, packet.size, 0, next_hop.get(), next_hop.get_size());
    return;
  }
  if (is_raw) {
    const int traffic_class = segment.traffic_class;
    const auto [level, option] =
        flow.is_ipv4() ? std::pair(SOL_IP, IP_TOS) : std::pair(SOL_IPV6, IPV6_TCLASS);
    setsockopt(link->raw_socket.get(), level, option, &traffic_class, sizeof(traffic_class));
  }
  const uint32_t offset = is_raw ? get_ip_header_size(flow.destination) : 0;
  [[maybe_unused]] const ssize_t size =
      write((is_raw ? link->raw_socket : tun_).get(), packet.data + offset, packet.size - offset);
}

const HostProbeNetwork::Link* HostProbeNetwork::find_link(const Address& service) const {
  const auto link = std::ranges::find(links_, service, &Link::service);
  return link == links_.end() ? nullptr : &*link;
}

std::multimap<uint16_t, HostProbeNetwork::ReservedPort>::iterator HostProbeNetwork::find_port(
    const Flow& flow) {
  const auto [first, end] = reserved_ports_.equal_range(flow.source_port);
  const auto entry =
      std::find_if(first, end, [&](const auto& port) { return port.second.endpoint.address == flow.source; });
  return entry == end ? reserved_ports_.end() : entry;
}

}  // namespace syntick
