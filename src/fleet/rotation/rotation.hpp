// The rotation's steps and the conditions between them. Pure, so that a simulation can drive them: once
// find_step_blockers returns no node, apply_next_step gives the keyring to publish next.
#pragma once

#include "fleet/nodes/node_report.hpp"

namespace syntick {

// Each step applies to the RotationPhase with the same value.
enum class RotationStep : uint8_t { kStage, kActivate, kRetire, kPurge };

struct StepInputs {
  BaseKey new_key{};                         // for kStage
  int64_t rotation_time_ms = 0;              // for kRetire
  std::optional<int64_t> latest_clock_ms{};  // for kActivate: the highest Unix time of any node
};

std::string_view get_name(RotationStep step);
RotationStep get_next_step(const Keyring& keyring);
// The next generation.
Keyring apply_next_step(Keyring keyring, const StepInputs& inputs);
// For how long to delay `activate`, so that a delivery which takes `delivery_ms` ends within the slot that it
// names. A node that gets it later would issue with another key than the others for a whole slot.
int64_t get_activation_delay_ms(const FleetParameters& parameters, int64_t latest_clock_ms,
                                int64_t delivery_ms);
// The emergency rotation, from any phase: the next generation has only `new_key`.
Keyring replace_all_keys(Keyring keyring, const BaseKey& new_key);
// The parameters that the next key inherits. If `master` replaces a lost copy, so that no node has its key,
// each one that `keys init` left at its default is taken from the key that most nodes issue with.
FleetParameters recover_parameters(const Keyring& master, std::span<const NodeReport> reports);

// The nodes that have not proved, with a MAC under each of its keys, that they hold exactly `master`.
std::vector<NodeProblem> find_unconfirmed_nodes(const Keyring& master, std::span<const NodeReport> reports);
// Those or, if there are none, the nodes that do not issue with its active key yet.
std::vector<NodeProblem> find_unfinished_nodes(const Keyring& master, std::span<const NodeReport> reports);
// The nodes that make the next step unsafe: unfinished ones, clock outliers, and those for which the
// retired key has not expired.
std::vector<NodeProblem> find_step_blockers(const Keyring& master, std::span<const NodeReport> reports);
// The earliest clock reading at the last activation, plus the skew. `reports` must not be empty.
int64_t compute_rotation_time_ms(const Keyring& master, std::span<const NodeReport> reports);

// Whether `keyring` is of `master`'s fleet, with a later generation or other keys in the same one.
bool supersedes_master(const Keyring& master, const KeyringReport& keyring);
// Whether `keyring` has the fleet id, the generation and the keys of `master`.
bool equals_master(const Keyring& master, const KeyringReport& keyring);
// The same for an authenticated node. Its source may be failing.
bool holds_master(const Keyring& master, const NodeReport& report);
// Whether the node has restarted without a keyring, and its record makes it refuse `master`.
bool has_record_conflict(const Keyring& master, const NodeReport& report);
// Whether the node's record is no evidence against `master`: it permits `master`, or more nodes are
// authenticated than have a conflicting record.
bool is_record_ignored(const Keyring& master, const NodeReport& report, std::span<const NodeReport> reports);
// Whether the node replies, and has no keyring or an older generation of `master`.
bool is_behind_master(const Keyring& master, const NodeReport& report);
// Whether publishing `master` only completes what an operator's command began: some node holds it and
// none supersedes it, or no node has a keyring at all.
bool is_master_in_use(const Keyring& master, std::span<const NodeReport> reports);

}  // namespace syntick
