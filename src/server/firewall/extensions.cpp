#include "server/firewall/extensions.hpp"

#include <netinet/in.h>

#include <linux/netfilter/nf_conntrack_common.h>
#include <linux/netfilter/xt_conntrack.h>
#include <linux/netfilter/xt_multiport.h>
#include <linux/netfilter/xt_state.h>
#include <linux/netfilter/xt_tcpmss.h>
#include <linux/netfilter/xt_tcpudp.h>

#include <cstring>

#include "cookie/keys.hpp"
#include "packet/segment.hpp"

namespace syntick::firewall {
namespace {

template <class Structure>
Structure load_structure(std::span<const uint8_t> data) {
  Structure structure{};
  std::memcpy(&structure, data.data(), std::min(data.size(), sizeof(structure)));
  return structure;
}

Match match_ports(const Service& service, uint16_t first, uint16_t last) {
  return match_range(service.first_port, service.last_port, first, last);
}

Match match_tcp(const xt_tcp& rule, const FirstPacket& packet) {
  const auto invert = [&](uint8_t flag, Match match) {
    return invert_if((rule.invflags & flag) != 0, match);
  };
  const Match has_option =
      packet.tcp_flags == kSyn || rule.option == kOptionTimestamps ? Match::kMaybe : Match::kNever;
  return std::min({invert(XT_TCP_INV_SRCPT, match_range<uint16_t>(0, UINT16_MAX, rule.spts[0], rule.spts[1])),
                   invert(XT_TCP_INV_DSTPT, match_ports(packet.service, rule.dpts[0], rule.dpts[1])),
                   invert(XT_TCP_INV_FLAGS, to_match((packet.tcp_flags & rule.flg_mask) == rule.flg_cmp)),
                   rule.option == 0 ? Match::kAlways : invert(XT_TCP_INV_OPTION, has_option)});
}

Match match_multiport(const xt_multiport_v1& rule, const FirstPacket& packet) {
  if (rule.flags != XT_MULTIPORT_DESTINATION) return Match::kMaybe;
  Match match = Match::kNever;
  for (uint32_t index = 0; index < std::min<uint32_t>(rule.count, XT_MULTI_PORTS); ++index) {
    const uint16_t first = rule.ports[index];
    if (rule.pflags[index] != 0 && index + 1 < XT_MULTI_PORTS) ++index;
    match = std::max(match, match_ports(packet.service, first, rule.ports[index]));
  }
  return invert_if(rule.invert != 0, match);
}

// A SYN with a lower MSS gets no cookie, so netfilter sees it.
Match match_mss(const xt_tcpmss_match_info& rule, const FirstPacket& packet) {
  const Match match = match_range<uint16_t>(kMinMssIpv4, UINT16_MAX, rule.mss_min, rule.mss_max);
  return invert_if(rule.invert != 0, packet.tcp_flags == kSyn ? match : Match::kNever);
}

// The members that are read are the same from revision 2.
Match match_conntrack(const xt_conntrack_mtinfo2& rule, const FirstPacket& packet) {
  const uint32_t state = packet.is_tracked ? XT_CONNTRACK_STATE_BIT(IP_CT_NEW) : XT_CONNTRACK_STATE_UNTRACKED;
  if ((rule.match_flags & XT_CONNTRACK_STATE) == 0 ||
      (rule.state_mask & (XT_CONNTRACK_STATE_SNAT | XT_CONNTRACK_STATE_DNAT)) != 0) {
    return Match::kMaybe;
  }
  const Match match =
      invert_if((rule.invert_flags & XT_CONNTRACK_STATE) != 0, to_match((rule.state_mask & state) != 0));
  const bool has_other_conditions =
      (rule.match_flags & ~(XT_CONNTRACK_STATE | XT_CONNTRACK_STATE_ALIAS)) != 0;
  return has_other_conditions ? std::min(match, Match::kMaybe) : match;
}

}  // namespace

Match evaluate_match(std::string_view name, uint32_t revision, std::span<const uint8_t> data,
                     const FirstPacket& packet) {
  if (name == "tcp") return match_tcp(load_structure<xt_tcp>(data), packet);
  if (name == "multiport" && revision == 1)
    return match_multiport(load_structure<xt_multiport_v1>(data), packet);
  if (name == "tcpmss") return match_mss(load_structure<xt_tcpmss_match_info>(data), packet);
  if (name == "conntrack" && revision >= 2)
    return match_conntrack(load_structure<xt_conntrack_mtinfo2>(data), packet);
  if (name == "state") {
    const uint32_t state = packet.is_tracked ? XT_STATE_BIT(IP_CT_NEW) : XT_STATE_UNTRACKED;
    return to_match((load_structure<xt_state_info>(data).statemask & state) != 0);
  }
  // The last two are programs, which may read the flags.
  if ((name == "osf" || name == "u32" || name == "bpf") && packet.tcp_flags != kSyn) return Match::kNever;
  return name == "comment" ? Match::kAlways : Match::kMaybe;
}

std::optional<Action> find_target_action(std::string_view name) {
  const auto is_any_of = [&](std::initializer_list<std::string_view> names) {
    return std::ranges::count(names, name) != 0;
  };
  if (is_any_of({"LOG", "NFLOG", "TRACE", "AUDIT", "TCPMSS", "TCPOPTSTRIP"})) return std::nullopt;
  if (is_any_of({"DNAT", "REDIRECT", "NETMAP", "TPROXY"})) return Action::kTranslate;
  if (is_any_of({"CT", "NOTRACK"})) return Action::kUntrack;
  if (name == "SYNPROXY") return Action::kSynProxy;
  return name == "REJECT" ? Action::kVerdict : Action::kChangeState;
}

}  // namespace syntick::firewall
