// The nftables rule that puts a packet with kOpeningPriority into kOpeningZone (server/bpf/tracking.hpp).
#pragma once

namespace syntick::server {

inline constexpr char kOpeningTableName[] = "syntick_opening";  // of the family inet

// These return false if the kernel refuses, for example because it lacks nftables or conntrack zones.
bool add_opening_table();
bool delete_opening_table();

}  // namespace syntick::server
