// What the router's control thread tells its workers.
#pragma once

#include <vector>

#include "base/endpoint.hpp"
#include "packet/service_set.hpp"
#include "tunnel/framing.hpp"

namespace syntick::lab {

inline constexpr uint32_t kMaxFilters = 64;

struct RouterOptions {
  ServiceSet services{};
  DatagramFormat node_format;  // towards filters and servers
  DatagramFormat client_format;
  uint32_t datagrams_per_send = kMaxDatagramsPerSend;
  uint32_t round_interval_us = 250;
  uint32_t filter_queue_count = 1;
  uint32_t server_queue_count = 1;
  uint32_t router_index = 0;
  std::vector<Prefix> tun_prefixes;
};

struct NextHop {
  Endpoint endpoint;
  bool is_partitioned = false;
};

struct Routes {
  std::vector<NextHop> servers;
  std::vector<NextHop> filters;
  std::vector<NextHop> clients;
  std::vector<uint32_t> path;  // indexes of the filters that receive inbound traffic
};

}  // namespace syntick::lab
