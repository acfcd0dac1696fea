// The nftables rules that select the conntrack zones of reconstructed segments
// (server/bpf/firewall/tracking.hpp).
#pragma once

namespace syntick::server {

// One for each address family, because its rules turn conntrack on.
inline constexpr char kOpeningTableName[] = "syntick_opening";

// These return false if the kernel refuses, for example because it lacks nftables or conntrack zones.
bool add_opening_table(bool is_ipv4);
bool delete_opening_table(bool is_ipv4);

}  // namespace syntick::server
