// How a container's server learns that its host has one (docs/server.md). The host's server gives its TAP
// device an alternative name for each service whose handshakes it shows to the rules. Those names end with
// its process, and another namespace can read them.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "server/host/requirements.hpp"

namespace syntick::server {

// The host's side.
class ServicePublisher {
 public:
  explicit ServicePublisher(std::string device_name) : device_name_(std::move(device_name)) {}

  // Waits for the kernel's RTNL lock if the names must change. Throws std::system_error.
  void publish_services(const std::vector<ServiceReport>& services);

 private:
  std::string device_name_;
  std::set<std::string> names_;
};

// The container's side. Empty if that namespace has no server. Throws std::system_error.
std::vector<Service> read_host_services(int32_t namespace_id);

}  // namespace syntick::server
