#include "server/loader/opening_tables.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>

#include "server/host/nftables_transaction.hpp"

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

}  // namespace

bool OpeningTables::add_table(Prerequisite table, bool is_ipv4) {
  const auto [name, priority, rules] = describe_table(table);
  if (count_rules(name, is_ipv4) == rules.size()) return false;
  Transaction transaction(name + std::string(is_temporary_ ? "_check" : ""), is_ipv4);
  // An owner's table cannot be flushed, so it needs no second version.
  mnl_attr_put_u32(transaction.add_command(NFT_MSG_NEWTABLE, NLM_F_CREATE | (is_temporary_ ? NLM_F_EXCL : 0)),
                   NFTA_TABLE_FLAGS, htonl(is_temporary_ ? NFT_TABLE_F_OWNER : 0));
  transaction.replace_chain(kChainName, NF_INET_PRE_ROUTING, priority);
  for (const Rule& rule : rules)
    put_rule(transaction.add_command(NFT_MSG_NEWRULE, NLM_F_CREATE | NLM_F_APPEND), rule);
  return transaction.commit_commands(socket_);
}

bool OpeningTables::delete_table(Prerequisite table, bool is_ipv4) {
  return server::delete_table(socket_, describe_table(table).name, is_ipv4);
}

void OpeningTables::delete_all_tables() {
  for (const Prerequisite table : kOpeningTables) {
    for (const bool is_ipv4 : {true, false}) delete_table(table, is_ipv4);
  }
}

}  // namespace syntick::server
