#include "server/loader/opening_zone.hpp"

#include <netinet/in.h>

#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>

#include "base/netlink.hpp"
#include "server/abi/firewall.hpp"

namespace syntick::server {
namespace {

constexpr char kChainName[] = "prerouting";

// An atomic change of the table.
class Transaction {
 public:
  explicit Transaction(bool is_ipv4) : family_(is_ipv4 ? NFPROTO_IPV4 : NFPROTO_IPV6) {
    add_message(NFNL_MSG_BATCH_BEGIN, 0);
  }

  nlmsghdr* add_command(uint16_t type, uint16_t flags = 0) {
    nlmsghdr* message = add_message(NFNL_SUBSYS_NFTABLES << 8 | type, flags);
    mnl_attr_put_strz(message, NFTA_TABLE_NAME, kOpeningTableName);  // also a chain's or a rule's table
    return message;
  }

  // The kernel handles the batch within send(), and replies only with errors.
  bool commit_commands() {
    size_ += add_message(NFNL_MSG_BATCH_END, 0)->nlmsg_len;
    const NetlinkSocket socket(NETLINK_NETFILTER);
    return send(socket.get_descriptor(), buffer_, size_, 0) >= 0 && !socket.discard_notifications();
  }

 private:
  nlmsghdr* add_message(uint16_t type, uint16_t flags) {
    if (message_ != nullptr) size_ += message_->nlmsg_len;
    message_ = mnl_nlmsg_put_header(buffer_ + size_);
    message_->nlmsg_type = type;
    message_->nlmsg_flags = NLM_F_REQUEST | flags;
    *static_cast<nfgenmsg*>(mnl_nlmsg_put_extra_header(message_, sizeof(nfgenmsg))) = {
        family_, NFNETLINK_V0, htons(NFNL_SUBSYS_NFTABLES)};
    return message_;
  }

  uint8_t family_;
  alignas(nlmsghdr) char buffer_[1024]{};
  size_t size_ = 0;  // without `message_`
  nlmsghdr* message_ = nullptr;
};

void put_nest(nlmsghdr* message, uint16_t type, const std::function<void()>& put_attributes) {
  nlattr* nest = mnl_attr_nest_start(message, type);
  put_attributes();
  mnl_attr_nest_end(message, nest);
}

// `numbers` are attribute types with their values. The attribute `data_type` has `data`, unless that is null.
void put_expression(nlmsghdr* rule, const char* name,
                    std::initializer_list<std::pair<uint16_t, uint32_t>> numbers, uint16_t data_type = 0,
                    const void* data = nullptr, size_t data_size = 0) {
  put_nest(rule, NFTA_LIST_ELEM, [&] {
    mnl_attr_put_strz(rule, NFTA_EXPR_NAME, name);
    put_nest(rule, NFTA_EXPR_DATA, [&] {
      for (const auto& [type, value] : numbers) mnl_attr_put_u32(rule, type, htonl(value));
      if (data != nullptr)
        put_nest(rule, data_type, [&] { mnl_attr_put(rule, NFTA_DATA_VALUE, data_size, data); });
    });
  });
}

}  // namespace

bool add_opening_table(bool is_ipv4) {
  Transaction transaction(is_ipv4);
  transaction.add_command(NFT_MSG_NEWTABLE, NLM_F_CREATE);
  nlmsghdr* chain = transaction.add_command(NFT_MSG_NEWCHAIN, NLM_F_CREATE);
  mnl_attr_put_strz(chain, NFTA_CHAIN_NAME, kChainName);
  put_nest(chain, NFTA_CHAIN_HOOK, [&] {
    mnl_attr_put_u32(chain, NFTA_HOOK_HOOKNUM, htonl(NF_INET_PRE_ROUTING));
    mnl_attr_put_u32(chain, NFTA_HOOK_PRIORITY, htonl(kOpeningHookPriority));
  });
  mnl_attr_put_strz(transaction.add_command(NFT_MSG_DELRULE), NFTA_RULE_CHAIN, kChainName);
  const auto add_rule = [&](uint32_t priority, const std::function<void(nlmsghdr*)>& put_zone) {
    nlmsghdr* rule = transaction.add_command(NFT_MSG_NEWRULE, NLM_F_CREATE);
    mnl_attr_put_strz(rule, NFTA_RULE_CHAIN, kChainName);
    put_nest(rule, NFTA_RULE_EXPRESSIONS, [&] {
      put_expression(rule, "meta", {{NFTA_META_KEY, NFT_META_PRIORITY}, {NFTA_META_DREG, NFT_REG_1}});
      put_expression(rule, "cmp", {{NFTA_CMP_SREG, NFT_REG_1}, {NFTA_CMP_OP, NFT_CMP_EQ}}, NFTA_CMP_DATA,
                     &priority, sizeof(priority));
      put_zone(rule);
      put_expression(rule, "ct", {{NFTA_CT_KEY, NFT_CT_ZONE}, {NFTA_CT_SREG, NFT_REG_1}});
    });
  };
  add_rule(kOpeningPriority, [](nlmsghdr* rule) {
    put_expression(rule, "immediate", {{NFTA_IMMEDIATE_DREG, NFT_REG_1}}, NFTA_IMMEDIATE_DATA, &kOpeningZone,
                   sizeof(kOpeningZone));
  });
  add_rule(kClientZonePriority, [](nlmsghdr* rule) {
    constexpr uint32_t kUrgentPointerOffset = 18;
    put_expression(rule, "payload",
                   {{NFTA_PAYLOAD_DREG, NFT_REG_1},
                    {NFTA_PAYLOAD_BASE, NFT_PAYLOAD_TRANSPORT_HEADER},
                    {NFTA_PAYLOAD_OFFSET, kUrgentPointerOffset},
                    {NFTA_PAYLOAD_LEN, sizeof(uint16_t)}});
  });
  return transaction.commit_commands();
}

bool delete_opening_table(bool is_ipv4) {
  Transaction transaction(is_ipv4);
  transaction.add_command(NFT_MSG_DELTABLE);
  return transaction.commit_commands();
}

}  // namespace syntick::server
