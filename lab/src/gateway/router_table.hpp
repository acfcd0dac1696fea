// Finds the router for a frame that a node sends. Keeps no state about flows. Thread-safe.
//
// Each router socket appears on the node's link under a MAC address of its own, to which a filter returns
// the frames. A server sends to its default gateway, and then the client's address selects the machine.
#pragma once

#include <algorithm>
#include <atomic>
#include <vector>

#include "gateway/node_frames.hpp"
#include "model/address_shard.hpp"

namespace syntick::lab {

class RouterTable {
 public:
  // `client_hosts[i]` is the machine of client shard i, which also runs that shard's router.
  explicit RouterTable(std::vector<Address> client_hosts)
      : client_hosts_(std::move(client_hosts)), first_ports_(client_hosts_.size()) {}

  bool is_client_host(const Address& address) const {
    return std::ranges::find(client_hosts_, address) != client_hosts_.end();
  }

  // The source address for the frames of `router`, which must be on a client host.
  MacAddress make_address(const Endpoint& router) const {
    const auto shard =
        static_cast<uint64_t>(std::ranges::find(client_hosts_, router.address) - client_hosts_.begin());
    return MacAddress{static_cast<uint64_t>(kDefaultGatewayMac) | shard << 16 | uint64_t{router.port} << 32};
  }

  // Returns make_address(). The first router of each host also becomes its default gateway.
  MacAddress add_router(const Endpoint& router) {
    for (size_t shard = 0; shard < client_hosts_.size(); ++shard) {
      if (client_hosts_[shard] == router.address && first_ports_[shard] == 0)
        first_ports_[shard] = router.port;
    }
    return make_address(router);
  }

  // Returns port 0 if there is no such router.
  Endpoint find_router(MacAddress destination, PacketView packet) const {
    if (destination == kDefaultGatewayMac) {
      const uint32_t shard = get_address_shard(load_last_destination_word(packet), client_hosts_.size());
      return {client_hosts_[shard], first_ports_[shard]};
    }
    const auto bits = static_cast<uint64_t>(destination);
    const auto shard = static_cast<uint16_t>(bits >> 16);
    if (MacAddress{bits & 0xffff} != kDefaultGatewayMac || shard >= client_hosts_.size()) return {};
    return {client_hosts_[shard], static_cast<uint16_t>(bits >> 32)};
  }

 private:
  std::vector<Address> client_hosts_;
  std::vector<std::atomic<uint16_t>> first_ports_;
};

}  // namespace syntick::lab
