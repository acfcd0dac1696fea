// Queries nftables and iptables-legacy.
#pragma once

#include <array>

#include "base/netlink.hpp"

namespace syntick::server {

// Dumps the objects of an NFT_MSG_GET type in an NFPROTO_ family, or in all for 0. None without nftables.
void query_nftables(uint16_t type, uint8_t family, const NetlinkSocket::ReplyHandler& handle_reply,
                    const NetlinkSocket::AttributeWriter& edit_request = {});

// Advances by 1 with each transaction.
uint32_t read_ruleset_generation();

// By is_ipv4: whether a rule uses `ct state` or `ct mark`, also through iptables-nft.
std::array<bool, 2> find_state_rules();
// The same for the `filter` table of iptables-legacy, which this creates. True if it cannot be read.
bool has_legacy_state_rules(bool is_ipv4);

inline bool is_own_table(std::string_view name) { return name.starts_with("syntick_"); }

}  // namespace syntick::server
