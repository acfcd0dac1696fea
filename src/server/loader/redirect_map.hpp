// Tells the steering program to which listeners NAT sends the services' ports.
#pragma once

#include <map>

#include "bpf/object.hpp"
#include "server/host/requirements.hpp"

namespace syntick::server {

class RedirectMap {
 public:
  explicit RedirectMap(const BpfObject& object) : object_(object) {}

  // Replaces the map's contents by the `redirects` of `services`.
  void store_redirects(const std::vector<ServiceReport>& services);

 private:
  const BpfObject& object_;
  std::map<uint32_t, Endpoint> redirects_;  // a copy of the BPF map
};

}  // namespace syntick::server
