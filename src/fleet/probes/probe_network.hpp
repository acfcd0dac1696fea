// Carries probes from this machine. Its own packets would skip the forwarding rules of a router, so on the
// router they come from behind a TUN device, and elsewhere from a raw socket.
#pragma once

#include <functional>
#include <list>

#include "base/file_descriptor.hpp"
#include "fleet/nodes/inventory.hpp"
#include "fleet/probes/probe_client.hpp"

namespace syntick {

class HostProbeNetwork final : public ProbeNetwork {
 public:
  explicit HostProbeNetwork(const Inventory& inventory);

  // Follows changes of the routes, so call it repeatedly. Returns why a service cannot be probed, if one
  // cannot.
  std::string update_services(std::span<const Endpoint> services);
  // Spreads the flows from behind the TUN device over these neighbours, instead of routing them.
  void set_next_hops(std::vector<Address> next_hops);
  // Does not block.
  void receive_packets(const std::function<void(PacketView)>& handle_packet);

  bool open_flow(Flow& flow) override;
  void close_flow(const Flow& flow) override;
  void send_packet(const Segment& segment, PacketView packet) override;

 private:
  struct Link {
    Address service{};
    Address source{};
    FileDescriptor raw_socket{};  // closed if the link is the TUN device
  };
  struct ReservedPort {
    Endpoint endpoint;
    FileDescriptor listener;
    size_t flow_count = 1;
  };

  bool is_router_of(const Address& service) const;
  Link open_raw_link(const Address& service) const;
  Link open_tun_link(const Address& service);
  const Link* find_link(const Address& service) const;
  std::multimap<uint16_t, ReservedPort>::iterator find_port(const Flow& flow);

  const std::string interface_name_;
  std::vector<Address> filter_addresses_;
  std::list<Link> links_;
  FileDescriptor tun_;
  std::string tun_name_;
  std::vector<Address> next_hops_;
  FileDescriptor next_hop_socket_;
  std::multimap<uint16_t, ReservedPort> reserved_ports_;
};

}  // namespace syntick
