// A host's netfilter rules, reduced to what they may do with the first packet of a service's connection.
#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/interface.hpp"
#include "packet/service_set.hpp"

namespace syntick::firewall {

// The first packet that netfilter sees, from any client: a SYN, or the bare ACK that completes a cookie.
struct FirstPacket {
  const Interface& interface;
  Service service;
  uint8_t tcp_flags;
  bool is_tracked;  // its conntrack state is NEW, else UNTRACKED
};

// Ordered, so that a conjunction is the minimum.
enum class Match : uint8_t { kNever, kMaybe, kAlways };

inline Match to_match(bool is_true) { return is_true ? Match::kAlways : Match::kNever; }
inline Match invert_if(bool is_inverted, Match match) {
  return is_inverted && match != Match::kMaybe ? to_match(match == Match::kNever) : match;
}

// Whether a value in [low, high] is in [first, last].
template <class Value>
Match match_range(const Value& low, const Value& high, const Value& first, const Value& last) {
  if (high < first || last < low) return Match::kNever;
  return first <= low && high <= last ? Match::kAlways : Match::kMaybe;
}

enum class Action : uint8_t {
  kVerdict,    // accepts, drops or rejects
  kReturn,     // from the chain
  kJump,       // to another chain
  kGoto,       // the same, and then returns from this one
  kTranslate,  // sends the packet to another address, port or socket
  kSynProxy,
  kUntrack,
  kChangeState,  // marks the packet, or updates a set
};

struct Effect {
  Action action;
  Match match;
  std::string detail{};  // the chain of a jump; otherwise it tells effects apart

  bool operator==(const Effect&) const = default;
};

struct Rule {
  std::string location;  // for the operator
  std::function<std::vector<Effect>(const FirstPacket&)> list_effects;
};

struct Table {
  bool has_ipv4;
  bool has_ipv6;
  std::vector<std::string> base_chains{};  // of the hooks that a packet passes on its way to a socket
  std::map<std::string, std::vector<Rule>> chains{};
};

using Ruleset = std::vector<Table>;

// Both throw std::system_error. The first includes the rules of iptables-nft, and may mix those from before
// and after a concurrent change.
Ruleset read_nftables_rules();
Ruleset read_legacy_iptables_rules();

}  // namespace syntick::firewall
