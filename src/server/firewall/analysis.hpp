// Finds the firewall rules under which a cookie would not behave like Linux's own handshake.
#pragma once

#include <optional>

#include "server/firewall/ruleset.hpp"

namespace syntick::firewall {

// Each is the location of the first such rule.
struct Findings {
  // Netfilter never sees a cookie's SYN, so this rule would be bypassed, or would drop the completion.
  std::optional<std::string> syn_rule;
  std::optional<std::string> translation_rule;
  std::optional<std::string> syn_proxy_rule;
  std::optional<std::string> untracking_rule;
  std::optional<std::string> selective_rule;  // it applies to some clients only

  bool operator==(const Findings&) const = default;
};

// Adds to `findings`. A condition that cannot be evaluated may match, so it errs towards a finding.
void analyze_ruleset(const Ruleset& ruleset, const Interface& interface, const Service& service,
                     Findings& findings);

}  // namespace syntick::firewall
