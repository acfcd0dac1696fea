// Runs the expressions of one nftables rule on a packet that is only partly known.
#pragma once

#include <optional>

#include "base/netlink.hpp"
#include "server/firewall/ruleset.hpp"

namespace syntick::firewall {

using Bytes = std::vector<uint8_t>;

struct SetElement {
  Bytes first;
  Bytes last;
  bool is_exact = true;             // false if it holds only some of the keys between those
  std::optional<Effect> verdict{};  // in a verdict map
};

using SetReader = std::function<const std::vector<SetElement>&(const std::string& name)>;

// `expressions` is a rule's NFTA_RULE_EXPRESSIONS.
std::vector<Effect> interpret_expressions(const nlattr* expressions, const SetReader& read_set,
                                          const FirstPacket& packet);

// These read the parts of an attribute that holds a struct nft_data. `data` may be null.
Bytes parse_data_value(const nlattr* data);
std::optional<Effect> parse_data_verdict(const nlattr* data);

// A big-endian number, or 0 if `attribute` is null.
uint32_t parse_number(const nlattr* attribute);

}  // namespace syntick::firewall
