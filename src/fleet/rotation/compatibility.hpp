// Whether the servers accept a filter's cookies, and whether the nodes can carry out a change. Pure.
#pragma once

#include "fleet/nodes/node_status.hpp"

namespace syntick {

enum class Compatibility : uint8_t {
  kUnknown,       // no reply, too few servers to compare with, or a minority of them refuses its cookies
  kIncompatible,  // it is not ready, or most servers refuse its cookies
  kCompatible,
};

struct FilterVerdict {
  Compatibility compatibility = Compatibility::kUnknown;
  std::string reason{};  // for kIncompatible
};

// The first of `services` (ADDR:PORT or ADDR:FIRST-LAST) with a port that none of `covering` includes.
std::optional<std::string> find_uncovered_service(std::span<const std::string> services,
                                                  std::span<const std::string> covering);
std::optional<std::string> find_revision_conflict(const NodeStatus& filter, const NodeStatus& server);

// Whether fewer than half of the servers replied, so that the fault may be this machine's.
bool is_cut_off(std::span<const NodeStatus> statuses);

FilterVerdict assess_filter(const Keyring& master, const NodeStatus& filter,
                            std::span<const NodeStatus> statuses);

// The nodes that `next` would harm or that would refuse it, if it were published. It needs no authentication,
// because it also guards the replacement of a lost master copy, and can only refuse.
std::vector<NodeProblem> find_publication_blockers(const Keyring& next, std::span<const NodeStatus> statuses);

// The nodes that hold a keyring, if none of them has the fleet id of `next`: it is another fleet's master
// copy.
std::vector<NodeProblem> find_foreign_fleet(const Keyring& next, std::span<const NodeStatus> statuses);

}  // namespace syntick
