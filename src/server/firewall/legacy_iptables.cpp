// Reads the tables of iptables-legacy and ip6tables-legacy, each of which is one block of entries.
#include <net/if.h>
#include <netinet/in.h>

#include <linux/netfilter_ipv4/ip_tables.h>
#include <linux/netfilter_ipv6/ip6_tables.h>

#include <cstring>
#include <fstream>
#include <memory>

#include "base/file_descriptor.hpp"
#include "base/system_call.hpp"
#include "server/firewall/extensions.hpp"

namespace syntick::firewall {
namespace {

// The two families' requests have the same numbers and layouts, and their inversion flags the same values.
template <class EntryType>
struct LegacyFamily {
  using Entry = EntryType;
  static constexpr bool kIsIpv4 = std::is_same_v<Entry, ipt_entry>;
  static constexpr const char* kCommand = kIsIpv4 ? "iptables-legacy" : "ip6tables-legacy";
  static constexpr const char* kNamesPath =
      kIsIpv4 ? "/proc/net/ip_tables_names" : "/proc/net/ip6_tables_names";
};

const ipt_ip& get_selector(const ipt_entry& entry) { return entry.ip; }
const ip6t_ip6& get_selector(const ip6t_entry& entry) { return entry.ipv6; }

// Whether `value` equals `expected` in the bits of `mask`. A null `value` is unknown.
template <class Bytes>
Match match_masked(const void* value, const Bytes& expected, const void* mask) {
  const auto get_byte = [](const void* bytes, size_t index) {
    return static_cast<const uint8_t*>(bytes)[index];
  };
  for (size_t index = 0; index < sizeof(expected); ++index) {
    if (get_byte(mask, index) == 0) continue;
    if (value == nullptr) return Match::kMaybe;
    if (((get_byte(value, index) ^ get_byte(&expected, index)) & get_byte(mask, index)) != 0)
      return Match::kNever;
  }
  return Match::kAlways;
}

Match match_selector(const auto& selector, const FirstPacket& packet) {
  const auto invert = [&](uint8_t flag, Match match) {
    return invert_if((selector.invflags & flag) != 0, match);
  };
  char interface_name[IFNAMSIZ] = {};
  packet.interface.name.copy(interface_name, IFNAMSIZ - 1);
  const uint32_t* destination = packet.service.address.words + 4 - sizeof(selector.dst) / 4;
  const bool needs_fragment = sizeof(selector.dst) == 4 && (selector.flags & IPT_F_FRAG) != 0;
  return std::min(
      {invert(IPT_INV_SRCIP, match_masked(nullptr, selector.src, &selector.smsk)),
       invert(IPT_INV_DSTIP, match_masked(destination, selector.dst, &selector.dmsk)),
       invert(IPT_INV_VIA_IN, match_masked(interface_name, selector.iniface, selector.iniface_mask)),
       selector.proto == 0 ? Match::kAlways : invert(IPT_INV_PROTO, to_match(selector.proto == IPPROTO_TCP)),
       needs_fragment ? Match::kMaybe : Match::kAlways});
}

template <class Structure>
const Structure& view_bytes(const uint8_t* bytes) {
  return *reinterpret_cast<const Structure*>(bytes);
}

// A chain is named by the offset of its first entry.
template <class Entry>
std::vector<Effect> list_entry_effects(const uint8_t* entries, uint32_t offset, const FirstPacket& packet) {
  const auto& entry = view_bytes<Entry>(entries + offset);
  Match match = match_selector(get_selector(entry), packet);
  for (uint32_t match_offset = sizeof(Entry); match_offset < entry.target_offset;) {
    const auto& extension = view_bytes<xt_entry_match>(entries + offset + match_offset);
    const std::span data(extension.data, extension.u.match_size - sizeof(extension));
    match = std::min(match, evaluate_match(extension.u.user.name, extension.u.user.revision, data, packet));
    match_offset += extension.u.match_size;
  }
  if (match == Match::kNever) return {};

  const auto& target = view_bytes<xt_entry_target>(entries + offset + entry.target_offset);
  if (const std::string_view name = target.u.user.name; !name.empty()) {
    const std::optional<Action> action = find_target_action(name);
    return action ? std::vector{Effect{*action, match}} : std::vector<Effect>();
  }
  const int verdict = view_bytes<int>(target.data);
  if (verdict < 0) return {{verdict == XT_RETURN ? Action::kReturn : Action::kVerdict, match}};
  if (static_cast<uint32_t>(verdict) == offset + entry.next_offset) return {};  // the rule only counts
  constexpr uint8_t kGotoFlag = std::is_same_v<Entry, ipt_entry> ? IPT_F_GOTO : IP6T_F_GOTO;
  return {{(get_selector(entry).flags & kGotoFlag) != 0 ? Action::kGoto : Action::kJump, match,
           std::to_string(verdict)}};
}

template <class Family>
Table read_legacy_table(const std::string& name) {
  using Entry = typename Family::Entry;
  const FileDescriptor control(check_system_call(
      socket(Family::kIsIpv4 ? AF_INET : AF_INET6, SOCK_DGRAM | SOCK_CLOEXEC, 0), "cannot create a socket"));
  const auto request = [&](int option, void* result, socklen_t size) {
    name.copy(static_cast<char*>(result), XT_TABLE_MAXNAMELEN - 1);
    check_system_call(
        getsockopt(control.get(), Family::kIsIpv4 ? IPPROTO_IP : IPPROTO_IPV6, option, result, &size),
        "cannot read table {} of {}", name, Family::kCommand);
  };
  ipt_getinfo information{};
  request(IPT_SO_GET_INFO, &information, sizeof(information));
  const auto block = std::make_shared<std::vector<uint8_t>>(sizeof(ipt_get_entries) + information.size);
  reinterpret_cast<ipt_get_entries*>(block->data())->size = information.size;
  request(IPT_SO_GET_ENTRIES, block->data(), block->size());
  const uint8_t* entries = block->data() + sizeof(ipt_get_entries);

  Table table{Family::kIsIpv4, !Family::kIsIpv4};
  constexpr const char* kHookNames[NF_INET_NUMHOOKS] = {"PREROUTING", "INPUT", "FORWARD", "OUTPUT",
                                                        "POSTROUTING"};
  std::map<uint32_t, std::string> chain_names;  // by offset
  for (const int hook : {0, 1, 2, 3, 4}) {
    if ((information.valid_hooks & 1U << hook) == 0) continue;
    chain_names[information.hook_entry[hook]] = kHookNames[hook];
    if (hook <= NF_INET_LOCAL_IN) table.base_chains.push_back(std::to_string(information.hook_entry[hook]));
  }
  for (uint32_t offset = 0; offset < information.size;
       offset += view_bytes<Entry>(entries + offset).next_offset) {
    const auto& entry = view_bytes<Entry>(entries + offset);
    const auto& target = view_bytes<xt_entry_target>(entries + offset + entry.target_offset);
    if (target.u.user.name ==
        std::string_view(XT_ERROR_TARGET)) {  // it precedes a user's chain, and names it
      chain_names[offset + entry.next_offset] = reinterpret_cast<const char*>(target.data);
      continue;
    }
    const auto& [chain_offset, chain_name] = *std::prev(chain_names.upper_bound(offset));
    std::vector<Rule>& rules = table.chains[std::to_string(chain_offset)];
    rules.push_back(
        {fmt::format("rule {} of `{} -t {} -L {}`", rules.size() + 1, Family::kCommand, name, chain_name),
         [block, entries, offset](const FirstPacket& packet) {
           return list_entry_effects<Entry>(entries, offset, packet);
         }});
  }
  return table;
}

// Asking for a table by name would create it, so only those that exist are read.
template <class Family>
void append_legacy_tables(Ruleset& ruleset) {
  std::ifstream names(Family::kNamesPath);
  if (!names && errno == ENOENT) return;  // the module is not loaded
  check_system_call(names ? 0 : -1, "cannot read {} (requires root or CAP_DAC_READ_SEARCH)",
                    Family::kNamesPath);
  for (std::string name; names >> name;) ruleset.push_back(read_legacy_table<Family>(name));
}

}  // namespace

Ruleset read_legacy_iptables_rules() {
  Ruleset ruleset;
  append_legacy_tables<LegacyFamily<ipt_entry>>(ruleset);
  append_legacy_tables<LegacyFamily<ip6t_entry>>(ruleset);
  return ruleset;
}

}  // namespace syntick::firewall
