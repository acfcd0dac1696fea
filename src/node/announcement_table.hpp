// The kernel routing table from which the host's BGP speaker learns what to announce (docs/draining.md). Its
// routes outlast the process and a reload of the speaker, and a reboot clears them.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/netlink.hpp"
#include "node/option_set.hpp"

namespace syntick {

// Declares the reloadable `announce_table`. 0 means that the node announces nothing.
void declare_announcement_option(OptionSet& options, uint32_t& table_id);

// What `syntick filter announce` puts into which table. The daemon only validates it.
struct FilterAnnouncement {
  uint32_t table_id = 0;
  std::vector<Address> addresses;
};

// Declares the reloadable `announce_table` and `announce_address`.
void declare_filter_announcement_options(OptionSet& options, FilterAnnouncement& announcement);
// Reads only the keys that it needs. The addresses default to the services'. Throws InputError without a
// table.
FilterAnnouncement read_filter_announcement(const std::string& config_path);

// Every function throws std::system_error.
class AnnouncementTable {
 public:
  explicit AnnouncementTable(uint32_t id) : id_(id) {}

  std::vector<Address> list_addresses() const;
  // Both log the change with `reason`. They wait for the kernel's RTNL lock.
  void announce_address(const Address& address, std::string_view reason) const;
  void withdraw_address(const Address& address, std::string_view reason) const;

 private:
  void change_route(uint16_t type, uint16_t flags, const Address& address, std::string_view operation) const;

  uint32_t id_;
};

}  // namespace syntick
