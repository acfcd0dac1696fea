#include "filter/probe_relay.hpp"

#include <netinet/in.h>
#include <sys/socket.h>

#include <microhttpd.h>

#include "base/endpoint.hpp"
#include "base/route.hpp"
#include "base/system_call.hpp"
#include "keyring/hex.hpp"
#include "packet/parse.hpp"
#include "packet/write.hpp"

namespace syntick {
namespace {

// Closed if the host lacks `family`. It receives nothing.
FileDescriptor open_relay_socket(int family) {
  FileDescriptor result(socket(family, SOCK_RAW | SOCK_CLOEXEC | SOCK_NONBLOCK, IPPROTO_RAW));
  if (result.is_open() || errno != EAFNOSUPPORT) check_system_call(result.get(), "cannot open a raw socket");
  return result;
}

// The default route may leave by a management interface, and so reach the router on another port.
std::optional<uint32_t> find_router_link(NetlinkSocket& netlink, const std::vector<Interface>& links,
                                         const Address& service) {
  for (const Interface& link : links) {
    const uint32_t index = link.index;
    for (const Route::Path& path :
         look_up_route(netlink, {.destination = service, .bound_interface_index = index}).paths) {
      if (path.interface_index == index && path.gateway) return index;
    }
  }
  return std::nullopt;
}

}  // namespace

ProbeRelay::ProbeRelay(const ServiceSet& services, ProbeLog& log)
    : netlink_(NETLINK_ROUTE),
      services_(services),
      log_(log),
      ipv4_socket_(open_relay_socket(AF_INET)),
      ipv6_socket_(open_relay_socket(AF_INET6)) {}

HttpResponse ProbeRelay::handle_request(const HttpRequest& request, const std::vector<Interface>& links) {
  std::string_view packets = request.find_query_parameter("packets").value_or("");
  while (true) {
    const size_t size = packets.find(',');
    HttpResponse response = relay_packet(packets.substr(0, size), links);
    if (response.status != MHD_HTTP_OK || size == std::string_view::npos) return response;
    packets.remove_prefix(size + 1);
  }
}

HttpResponse ProbeRelay::relay_packet(std::string_view hex, const std::vector<Interface>& links) {
  uint8_t packet[kMaxHeadersSize];
  const auto size = static_cast<uint32_t>(hex.size() / 2);
  Segment segment;
  if (size > sizeof(packet) || !parse_hex(hex, {packet, size}) ||
      parse_segment({packet, size}, segment) != ParseStatus::kOk || !segment.is_syn() ||
      segment.payload_offset != size ||
      !services_.contains(segment.flow.destination, segment.flow.destination_port)) {
    return {MHD_HTTP_BAD_REQUEST, "packets must be hexadecimal SYNs for a service, separated by commas\n"};
  }
  if (log_.record_probe(ProbeRole::kFilter, packet, size) != ProbeAction::kPass)
    return {MHD_HTTP_FORBIDDEN, "a packet is no new probe with the fleet's key and time\n"};
  const std::optional<uint32_t> link_index = find_router_link(netlink_, links, segment.flow.destination);
  if (!link_index)
    return {MHD_HTTP_SERVICE_UNAVAILABLE,
            fmt::format("no route to {} through {}\n", format_address(segment.flow.destination),
                        links.front().name)};
  const bool is_ipv4 = segment.flow.is_ipv4();
  const int socket = (is_ipv4 ? ipv4_socket_ : ipv6_socket_).get();
  const uint32_t option = htonl(*link_index);
  const SocketAddress destination({segment.flow.destination, 0});
  // A failure is packet loss, which `insert` reports.
  if (setsockopt(socket, is_ipv4 ? SOL_IP : SOL_IPV6, is_ipv4 ? IP_UNICAST_IF : IPV6_UNICAST_IF, &option,
                 sizeof(option)) == 0)
    sendto(socket, packet, size, 0, destination.get(), destination.get_size());
  return {MHD_HTTP_OK, "relayed\n"};
}

}  // namespace syntick
