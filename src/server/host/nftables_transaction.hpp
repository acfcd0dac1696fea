// Changes nftables. Each table is in the family of one IP version.
#pragma once

#include <linux/netfilter/nf_tables.h>

#include <cstdint>
#include <functional>
#include <initializer_list>
#include <string>
#include <utility>
#include <vector>

#include "base/netlink.hpp"

namespace syntick::server {

// An atomic change of one table.
class Transaction {
 public:
  Transaction(std::string table_name, bool is_ipv4);

  // The message has room for 1 KiB, and is valid until the next call.
  nlmsghdr* add_command(uint16_t type, uint16_t flags = 0);
  // Adds a base chain, or deletes its rules.
  void replace_chain(const char* name, uint32_t hook, int priority);
  // Returns false if the kernel has refused a command.
  bool commit_commands(const NetlinkSocket& socket);

 private:
  nlmsghdr* add_message(uint16_t type, uint16_t flags);

  std::string table_name_;
  uint8_t family_;
  std::vector<char> buffer_;
  size_t size_ = 0;  // without `message_`
  nlmsghdr* message_ = nullptr;
};

void put_nest(nlmsghdr* message, uint16_t type, const std::function<void()>& put_attributes);

// `numbers` are attribute types with their values. The attribute `data_type` has `data`, unless that is null.
void put_expression(nlmsghdr* rule, const char* name,
                    std::initializer_list<std::pair<uint16_t, uint32_t>> numbers, uint16_t data_type = 0,
                    const void* data = nullptr, size_t data_size = 0);

// Of the first register.
void put_comparison(nlmsghdr* rule, const auto& value, nft_cmp_ops operation = NFT_CMP_EQ) {
  put_expression(rule, "cmp", {{NFTA_CMP_SREG, NFT_REG_1}, {NFTA_CMP_OP, operation}}, NFTA_CMP_DATA, &value,
                 sizeof(value));
}

size_t count_rules(const char* table_name, bool is_ipv4);
// Returns whether the ruleset has changed.
bool delete_table(const NetlinkSocket& socket, const char* table_name, bool is_ipv4);

}  // namespace syntick::server
