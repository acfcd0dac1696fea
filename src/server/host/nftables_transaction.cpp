#include "server/host/nftables_transaction.hpp"

#include <netinet/in.h>

#include <linux/netfilter.h>
#include <linux/netfilter/nfnetlink.h>

#include "server/host/nftables.hpp"

namespace syntick::server {
namespace {

constexpr size_t kMaxCommandSize = 1024;

uint8_t get_table_family(bool is_ipv4) { return is_ipv4 ? NFPROTO_IPV4 : NFPROTO_IPV6; }

}  // namespace

Transaction::Transaction(std::string table_name, bool is_ipv4)
    : table_name_(std::move(table_name)), family_(get_table_family(is_ipv4)) {
  add_message(NFNL_MSG_BATCH_BEGIN, 0);
}

nlmsghdr* Transaction::add_command(uint16_t type, uint16_t flags) {
  nlmsghdr* message = add_message(NFNL_SUBSYS_NFTABLES << 8 | type, flags);
  mnl_attr_put_strz(message, NFTA_TABLE_NAME, table_name_.c_str());  // also a chain's or a rule's table
  return message;
}

void Transaction::replace_chain(const char* name, uint32_t hook, int priority) {
  nlmsghdr* chain = add_command(NFT_MSG_NEWCHAIN, NLM_F_CREATE);
  mnl_attr_put_strz(chain, NFTA_CHAIN_NAME, name);
  put_nest(chain, NFTA_CHAIN_HOOK, [&] {
    mnl_attr_put_u32(chain, NFTA_HOOK_HOOKNUM, htonl(hook));
    mnl_attr_put_u32(chain, NFTA_HOOK_PRIORITY, htonl(priority));
  });
  mnl_attr_put_strz(add_command(NFT_MSG_DELRULE), NFTA_RULE_CHAIN, name);
}

// The kernel handles the batch within send(), and replies only with errors.
bool Transaction::commit_commands(const NetlinkSocket& socket) {
  const size_t end_size = add_message(NFNL_MSG_BATCH_END, 0)->nlmsg_len;
  return send(socket.get_descriptor(), buffer_.data(), size_ + end_size, 0) >= 0 &&
         !socket.discard_notifications();
}

nlmsghdr* Transaction::add_message(uint16_t type, uint16_t flags) {
  if (message_ != nullptr) size_ += message_->nlmsg_len;
  buffer_.resize(size_ + kMaxCommandSize);
  message_ = mnl_nlmsg_put_header(&buffer_[size_]);
  message_->nlmsg_type = type;
  message_->nlmsg_flags = NLM_F_REQUEST | flags;
  *static_cast<nfgenmsg*>(mnl_nlmsg_put_extra_header(message_, sizeof(nfgenmsg))) = {
      family_, NFNETLINK_V0, htons(NFNL_SUBSYS_NFTABLES)};
  return message_;
}

void put_nest(nlmsghdr* message, uint16_t type, const std::function<void()>& put_attributes) {
  nlattr* nest = mnl_attr_nest_start(message, type);
  put_attributes();
  mnl_attr_nest_end(message, nest);
}

void put_expression(nlmsghdr* rule, const char* name,
                    std::initializer_list<std::pair<uint16_t, uint32_t>> numbers, uint16_t data_type,
                    const void* data, size_t data_size) {
  put_nest(rule, NFTA_LIST_ELEM, [&] {
    mnl_attr_put_strz(rule, NFTA_EXPR_NAME, name);
    put_nest(rule, NFTA_EXPR_DATA, [&] {
      for (const auto& [type, value] : numbers) mnl_attr_put_u32(rule, type, htonl(value));
      if (data != nullptr)
        put_nest(rule, data_type, [&] { mnl_attr_put(rule, NFTA_DATA_VALUE, data_size, data); });
    });
  });
}

size_t count_rules(const char* table_name, bool is_ipv4) {
  size_t rule_count = 0;
  query_nftables(
      NFT_MSG_GETRULE, get_table_family(is_ipv4), [&](const nlmsghdr&) { ++rule_count; },
      [&](nlmsghdr& request) { mnl_attr_put_strz(&request, NFTA_RULE_TABLE, table_name); });
  return rule_count;
}

bool delete_table(const NetlinkSocket& socket, const char* table_name, bool is_ipv4) {
  if (count_rules(table_name, is_ipv4) == 0) return false;  // a failed transaction takes milliseconds
  Transaction transaction(table_name, is_ipv4);
  transaction.add_command(NFT_MSG_DELTABLE);
  return transaction.commit_commands(socket);
}

}  // namespace syntick::server
