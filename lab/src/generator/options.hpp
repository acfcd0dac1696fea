// The options that `syntick-lab flood` and `syntick-lab clients` share, and the guard on their targets.
#pragma once

#include <string>
#include <vector>

#include "tunnel/framing.hpp"

namespace syntick::lab {

// Throws InputError unless `text` is an endpoint on loopback or on one of `inventory_hosts`.
Endpoint parse_tunnel_target(std::string_view text, const std::vector<std::string>& inventory_hosts);

struct GeneratorOptions {
  std::string plan_path;
  uint32_t worker_count = 1;
  DatagramFormat format;
  uint32_t datagrams_per_send = kMaxDatagramsPerSend;
  std::vector<std::string> inventory_hosts;

  Endpoint parse_target(std::string_view text) const { return parse_tunnel_target(text, inventory_hosts); }
};

}  // namespace syntick::lab
