// Sends probes' SYNs to the router as if the filter had forwarded them. `syntick insert` thus learns to which
// servers the router would send their flows, before it diverts any.
#pragma once

#include <vector>

#include "base/file_descriptor.hpp"
#include "base/interface.hpp"
#include "base/netlink.hpp"
#include "node/http_server.hpp"
#include "packet/service_set.hpp"
#include "probe/log.hpp"

namespace syntick {

class ProbeRelay {
 public:
  // Needs CAP_NET_RAW.
  ProbeRelay(const ServiceSet& services, ProbeLog& log);

  void set_services(const ServiceSet& services) { services_ = services; }
  // Serves /relay?packets=HEX,HEX... Each must be a probe's SYN for a service, and is sent at most once,
  // through the first of `links`, the interface and its VLANs, that has a gateway to the service.
  HttpResponse handle_request(const HttpRequest& request, const std::vector<Interface>& links);

 private:
  HttpResponse relay_packet(std::string_view hex, const std::vector<Interface>& links);

  NetlinkSocket netlink_;
  ServiceSet services_;
  ProbeLog& log_;
  FileDescriptor ipv4_socket_;
  FileDescriptor ipv6_socket_;
};

}  // namespace syntick
