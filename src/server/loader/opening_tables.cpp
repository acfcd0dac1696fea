#include "server/loader/opening_tables.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>

#include "server/host/nftables.hpp"

namespace syntick::server {
namespace {

constexpr char kChainName[] = "prerouting";

enum class Statement : uint8_t { kNotrack, kSetZone, kRestoreSyn };

// For a packet whose `key` has `value`.
struct Rule {
  nft_meta_keys key;
  uint32_t value;
  Statement statement;
  uint16_t zone = 0;
};

struct Table {
  const char* name;
  int priority;
  std::vector<Rule> rules;
};

Table describe_table(Prerequisite table) {
  using enum Statement;
  if (table == kNotrackTable)
    return {"syntick_notrack", kNotrackHookPriority, {{NFT_META_PRIORITY, kUntrackedPriority, kNotrack}}};
  if (table == kResyncTable)
    return {"syntick_resync", kResyncHookPriority, {{NFT_META_MARK, kDefaultZoneMark, kRestoreSyn}}};
  return {"syntick_opening",
          kZoneHookPriority,
          {{NFT_META_PRIORITY, kTrackedPriority, kSetZone, kOpeningZone},
           {NFT_META_MARK, kOpeningZoneMark, kSetZone, kOpeningZone},
           {NFT_META_MARK, kDefaultZoneMark, kSetZone, 0}}};
}

uint8_t get_family(bool is_ipv4) { return is_ipv4 ? NFPROTO_IPV4 : NFPROTO_IPV6; }

// An atomic change of one table.
class Transaction {
 public:
  Transaction(std::string table_name, bool is_ipv4)
      : table_name_(std::move(table_name)), family_(get_family(is_ipv4)) {
    add_message(NFNL_MSG_BATCH_BEGIN, 0);
  }

  nlmsghdr* add_command(uint16_t type, uint16_t flags = 0) {
    nlmsghdr* message = add_message(NFNL_SUBSYS_NFTABLES << 8 | type, flags);
    mnl_attr_put_strz(message, NFTA_TABLE_NAME, table_name_.c_str());  // also a chain's or a rule's table
    return message;
  }

  // The kernel handles the batch within send(), and replies only with errors.
  bool commit_commands(const NetlinkSocket& socket) {
    size_ += add_message(NFNL_MSG_BATCH_END, 0)->nlmsg_len;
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

  std::string table_name_;
  uint8_t family_;
  alignas(nlmsghdr) char buffer_[2048]{};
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

void put_comparison(nlmsghdr* rule, const auto& value) {
  put_expression(rule, "cmp", {{NFTA_CMP_SREG, NFT_REG_1}, {NFTA_CMP_OP, NFT_CMP_EQ}}, NFTA_CMP_DATA, &value,
                 sizeof(value));
}

void put_immediate(nlmsghdr* rule, const auto& value) {
  put_expression(rule, "immediate", {{NFTA_IMMEDIATE_DREG, NFT_REG_1}}, NFTA_IMMEDIATE_DATA, &value,
                 sizeof(value));
}

// The segment has the SYN's checksum already, so only the byte of the flags is written.
void put_syn_restoration(nlmsghdr* rule) {
  const auto put_payload = [&](uint16_t register_type) {
    put_expression(rule, "payload",
                   {{register_type, NFT_REG_1},
                    {NFTA_PAYLOAD_BASE, NFT_PAYLOAD_TRANSPORT_HEADER},
                    {NFTA_PAYLOAD_OFFSET, kTcpFlagsOffset},
                    {NFTA_PAYLOAD_LEN, 1}});
  };
  put_payload(NFTA_PAYLOAD_DREG);
  put_comparison(rule, kDisguisedSynFlags);
  put_immediate(rule, uint8_t{TH_SYN});
  put_payload(NFTA_PAYLOAD_SREG);
}

void put_rule(nlmsghdr* message, const Rule& rule) {
  mnl_attr_put_strz(message, NFTA_RULE_CHAIN, kChainName);
  put_nest(message, NFTA_RULE_EXPRESSIONS, [&] {
    put_expression(message, "meta", {{NFTA_META_KEY, rule.key}, {NFTA_META_DREG, NFT_REG_1}});
    put_comparison(message, rule.value);
    if (rule.statement == Statement::kNotrack) return put_expression(message, "notrack", {});
    if (rule.statement == Statement::kRestoreSyn) return put_syn_restoration(message);
    put_immediate(message, rule.zone);
    put_expression(message, "ct", {{NFTA_CT_KEY, NFT_CT_ZONE}, {NFTA_CT_SREG, NFT_REG_1}});
  });
}

size_t count_rules(Prerequisite table, bool is_ipv4) {
  size_t rule_count = 0;
  query_nftables(
      NFT_MSG_GETRULE, get_family(is_ipv4), [&](const nlmsghdr&) { ++rule_count; },
      [&](nlmsghdr& request) { mnl_attr_put_strz(&request, NFTA_RULE_TABLE, describe_table(table).name); });
  return rule_count;
}

}  // namespace

bool OpeningTables::add_table(Prerequisite table, bool is_ipv4) {
  const auto [name, priority, rules] = describe_table(table);
  if (count_rules(table, is_ipv4) == rules.size()) return false;
  Transaction transaction(name + std::string(is_temporary_ ? "_check" : ""), is_ipv4);
  // An owner's table cannot be flushed, so it needs no second version.
  mnl_attr_put_u32(transaction.add_command(NFT_MSG_NEWTABLE, NLM_F_CREATE | (is_temporary_ ? NLM_F_EXCL : 0)),
                   NFTA_TABLE_FLAGS, htonl(is_temporary_ ? NFT_TABLE_F_OWNER : 0));
  nlmsghdr* chain = transaction.add_command(NFT_MSG_NEWCHAIN, NLM_F_CREATE);
  mnl_attr_put_strz(chain, NFTA_CHAIN_NAME, kChainName);
  put_nest(chain, NFTA_CHAIN_HOOK, [&] {
    mnl_attr_put_u32(chain, NFTA_HOOK_HOOKNUM, htonl(NF_INET_PRE_ROUTING));
    mnl_attr_put_u32(chain, NFTA_HOOK_PRIORITY, htonl(priority));
  });
  mnl_attr_put_strz(transaction.add_command(NFT_MSG_DELRULE), NFTA_RULE_CHAIN, kChainName);
  for (const Rule& rule : rules)
    put_rule(transaction.add_command(NFT_MSG_NEWRULE, NLM_F_CREATE | NLM_F_APPEND), rule);
  return transaction.commit_commands(socket_);
}

bool OpeningTables::delete_table(Prerequisite table, bool is_ipv4) {
  if (count_rules(table, is_ipv4) == 0) return false;  // a failed transaction takes milliseconds
  Transaction transaction(describe_table(table).name, is_ipv4);
  transaction.add_command(NFT_MSG_DELTABLE);
  return transaction.commit_commands(socket_);
}

void OpeningTables::delete_all_tables() {
  for (const Prerequisite table : kOpeningTables) {
    for (const bool is_ipv4 : {true, false}) delete_table(table, is_ipv4);
  }
}

}  // namespace syntick::server
