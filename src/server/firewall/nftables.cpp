// Reads the nftables ruleset in the kernel's form, which is the same whatever tool wrote it.
#include <fmt/core.h>
#include <netinet/in.h>

#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>

#include <memory>

#include "server/firewall/nftables_interpreter.hpp"

namespace syntick::firewall {
namespace {

using TableId = std::pair<uint8_t, std::string>;  // the family and the name

// The first attribute of a table, chain, rule or set is its table's name.
void dump_objects(uint16_t type, const std::function<void(const TableId&, NetlinkAttributes&)>& visit,
                  uint8_t family = NFPROTO_UNSPEC,
                  const NetlinkSocket::AttributeWriter& add_attributes = {}) {
  const auto visit_reply = [&](const nlmsghdr& reply) {
    NetlinkAttributes attributes = parse_attributes(reply, sizeof(nfgenmsg));
    visit({static_cast<const nfgenmsg*>(mnl_nlmsg_get_payload(&reply))->nfgen_family,
           mnl_attr_get_str(attributes[1])},
          attributes);
  };
  NetlinkSocket socket(NETLINK_NETFILTER);
  socket.allow_concurrent_changes();  // even a new set element is one, so a busy ruleset could never be read
  socket.request_dump(NFNL_SUBSYS_NFTABLES << 8 | type, nfgenmsg{family, NFNETLINK_V0, 0},
                      "read the nftables ruleset", visit_reply, add_attributes);
}

void decrement_key(Bytes& key) {
  for (auto byte = key.rbegin(); byte != key.rend() && (*byte)-- == 0;) ++byte;
}

// In an interval set, an element starts a range that a separate element ends.
std::vector<SetElement> read_set_elements(const TableId& table, const std::string& name, bool has_intervals) {
  std::vector<SetElement> elements;
  std::vector<Bytes> ends;
  const auto add_elements = [&](const TableId&, NetlinkAttributes& reply) {
    for (const nlattr* item : list_nested_attributes(reply[NFTA_SET_ELEM_LIST_ELEMENTS])) {
      NetlinkAttributes parts = parse_nested_attributes(item);
      const Bytes key = parse_data_value(parts[NFTA_SET_ELEM_KEY]);       // empty for the catch-all element
      const Bytes last = parse_data_value(parts[NFTA_SET_ELEM_KEY_END]);  // for a concatenation of ranges
      if ((parse_number(parts[NFTA_SET_ELEM_FLAGS]) & NFT_SET_ELEM_INTERVAL_END) != 0) {
        ends.push_back(key);
      } else {
        elements.push_back({key, last.empty() ? key : last, last.empty() && !key.empty(),
                            parse_data_verdict(parts[NFTA_SET_ELEM_DATA])});
      }
    }
  };
  dump_objects(NFT_MSG_GETSETELEM, add_elements, table.first, [&](nlmsghdr& message) {
    mnl_attr_put_strz(&message, NFTA_SET_ELEM_LIST_TABLE, table.second.c_str());
    mnl_attr_put_strz(&message, NFTA_SET_ELEM_LIST_SET, name.c_str());
  });
  std::ranges::sort(ends);
  for (SetElement& element : elements) {
    if (!has_intervals || !element.is_exact) continue;
    const auto end = std::ranges::upper_bound(ends, element.first);
    element.last = end == ends.end() ? Bytes(element.first.size()) : *end;
    decrement_key(element.last);
  }
  return elements;
}

// Reads a table's sets when a rule first needs them.
struct SetCache {
  std::map<std::string, uint32_t> flags;
  std::map<std::string, std::vector<SetElement>> elements;

  const std::vector<SetElement>& get_elements(const TableId& table, const std::string& name) {
    if (!elements.contains(name))
      elements[name] = read_set_elements(table, name, (flags[name] & NFT_SET_INTERVAL) != 0);
    return elements[name];
  }
};

bool is_input_hook(uint8_t family, uint32_t hook) {
  if (family == NFPROTO_NETDEV) return hook == NF_NETDEV_INGRESS;
  return hook == NF_INET_PRE_ROUTING || hook == NF_INET_LOCAL_IN || hook == NF_INET_INGRESS;
}

}  // namespace

Ruleset read_nftables_rules() {
  const std::map<uint8_t, const char*> family_names = {
      {NFPROTO_IPV4, "ip"}, {NFPROTO_IPV6, "ip6"}, {NFPROTO_INET, "inet"}, {NFPROTO_NETDEV, "netdev"}};
  std::map<TableId, Table> tables;
  dump_objects(NFT_MSG_GETTABLE, [&](const TableId& id, NetlinkAttributes& table) {
    if (family_names.contains(id.first) &&
        (parse_number(table[NFTA_TABLE_FLAGS]) & NFT_TABLE_F_DORMANT) == 0) {
      tables.emplace(id, Table{id.first != NFPROTO_IPV6, id.first != NFPROTO_IPV4});
    }
  });
  dump_objects(NFT_MSG_GETCHAIN, [&](const TableId& id, NetlinkAttributes& chain) {
    const nlattr* hook = parse_nested_attributes(chain[NFTA_CHAIN_HOOK])[NFTA_HOOK_HOOKNUM];
    if (tables.contains(id) && hook != nullptr && is_input_hook(id.first, parse_number(hook))) {
      tables.at(id).base_chains.emplace_back(mnl_attr_get_str(chain[NFTA_CHAIN_NAME]));
    }
  });
  const auto sets = std::make_shared<std::map<TableId, SetCache>>();
  dump_objects(NFT_MSG_GETSET, [&](const TableId& id, NetlinkAttributes& set) {
    (*sets)[id].flags[mnl_attr_get_str(set[NFTA_SET_NAME])] = parse_number(set[NFTA_SET_FLAGS]);
  });
  dump_objects(NFT_MSG_GETRULE, [&](const TableId& id, NetlinkAttributes& rule) {
    const nlattr* expressions = rule[NFTA_RULE_EXPRESSIONS];
    if (!tables.contains(id) || expressions == nullptr) return;
    const std::string chain = mnl_attr_get_str(rule[NFTA_RULE_CHAIN]);
    const auto* bytes = reinterpret_cast<const uint8_t*>(expressions);
    tables.at(id).chains[chain].push_back(
        {fmt::format("the rule with handle {} in `nft -a list chain {} {} {}`",
                     be64toh(mnl_attr_get_u64(rule[NFTA_RULE_HANDLE])), family_names.at(id.first), id.second,
                     chain),
         [copy = Bytes(bytes, bytes + expressions->nla_len), sets, id](const FirstPacket& packet) {
           const auto read_set = [&](const std::string& name) -> auto& {
             return (*sets)[id].get_elements(id, name);
           };
           return interpret_expressions(reinterpret_cast<const nlattr*>(copy.data()), std::cref(read_set),
                                        packet);
         }});
  });
  Ruleset ruleset;
  for (auto& [id, table] : tables) ruleset.push_back(std::move(table));
  return ruleset;
}

}  // namespace syntick::firewall
