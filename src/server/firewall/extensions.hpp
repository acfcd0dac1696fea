// The matches and targets of iptables, which both of its backends store in the same form.
#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "server/firewall/ruleset.hpp"

namespace syntick::firewall {

// `data` is the match's structure in that revision.
Match evaluate_match(std::string_view name, uint32_t revision, std::span<const uint8_t> data,
                     const FirstPacket& packet);

// Nothing for a target that only logs, or alters what no cookie keeps.
std::optional<Action> find_target_action(std::string_view name);

}  // namespace syntick::firewall
