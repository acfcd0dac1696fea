// The nftables tables with which a cookie opens its connection beside conntrack (docs/firewalls.md).
#pragma once

#include "base/netlink.hpp"
#include "server/abi/firewall.hpp"

namespace syntick::server {

// Each exists once for each address family.
inline constexpr Prerequisite kOpeningTables[] = {kNotrackTable, kZoneTable, kResyncTable};

class OpeningTables {
 public:
  // With `is_temporary`, the tables that it adds have other names, and end with this object.
  explicit OpeningTables(bool is_temporary = false) : is_temporary_(is_temporary) {}

  // These return whether the ruleset has changed. A kernel may lack nftables or conntrack zones.
  // Also replaces a table that was flushed, or is of another release.
  bool add_table(Prerequisite table, bool is_ipv4);
  bool delete_table(Prerequisite table, bool is_ipv4);
  void delete_all_tables();

 private:
  bool is_temporary_;
  NetlinkSocket socket_{NETLINK_NETFILTER};
};

}  // namespace syntick::server
