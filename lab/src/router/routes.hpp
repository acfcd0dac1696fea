// What the router's control thread tells its workers.
#pragma once

#include <vector>

#include "base/endpoint.hpp"
#include "packet/service_set.hpp"
#include "router/ecmp.hpp"
#include "tunnel/framing.hpp"

namespace syntick::lab {

inline constexpr uint32_t kMaxFilters = 64;

struct RouterOptions {
  ServiceSet services{};
  DatagramFormat node_format;  // towards filters and servers
  DatagramFormat client_format;
  uint32_t datagrams_per_send = kMaxDatagramsPerSend;
  uint32_t round_interval_us = 250;
  uint32_t server_round_interval_us = 0;  // counts if it is the longer one
  uint32_t filter_queue_count = 1;
  uint32_t server_queue_count = 1;
  uint32_t router_index = 0;
  std::vector<Prefix> tun_prefixes;
};

struct NextHop {
  Endpoint endpoint;
  bool is_partitioned = false;
};

// The servers that receive inbound traffic, by plain ECMP: any change moves most flows.
struct ServerGroup {
  std::vector<uint32_t> indexes;
  uint32_t hash_seed = 0;

  // `indexes` must not be empty.
  uint32_t select_index(uint64_t tuple_hash) const {
    return indexes[select_server(reseed_hash(tuple_hash, hash_seed), static_cast<uint32_t>(indexes.size()))];
  }
  bool operator==(const ServerGroup&) const = default;
};

struct Routes {
  ServerGroup server_group;
  std::vector<NextHop> servers;
  std::vector<NextHop> filters;
  std::vector<NextHop> clients;
  std::vector<uint32_t> path;  // indexes of the filters that receive inbound traffic
};

}  // namespace syntick::lab
