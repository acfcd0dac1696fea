#include "xdp/requirements.hpp"

#include <linux/if_bonding.h>

#include <fmt/core.h>

#include "xdp/device.hpp"

namespace syntick {
namespace {

std::optional<std::string> find_bond_problem(const Link& bond) {
  if (bond.bond_mode == BOND_MODE_ROUNDROBIN || bond.bond_mode == BOND_MODE_ACTIVEBACKUP) return std::nullopt;
  if (bond.bond_mode != BOND_MODE_8023AD && bond.bond_mode != BOND_MODE_XOR) {
    return fmt::format(
        "the bond {} has no native XDP in mode {}; use 802.3ad, active-backup, balance-xor or balance-rr",
        bond.name, bond.bond_mode);
  }
  if (bond.bond_hash_policy != BOND_XMIT_POLICY_VLAN_SRCMAC) return std::nullopt;
  return fmt::format(
      "the bond {0} has no native XDP with the hash policy vlan+srcmac; run `ip link set {0} type bond "
      "xmit_hash_policy layer3+4`",
      bond.name);
}

std::optional<std::string> find_member_problem(const Topology& topology, const Member& member) {
  // Only the peer's settings matter, but it is in another namespace. This end shows if they were changed.
  if (member.driver == "veth" && has_checksum_offload(member)) {
    return fmt::format(
        "{0} is a veth with tx-checksumming on, so XDP would see unfinished checksums; run `ethtool -K {0} "
        "tx "
        "off` here and `ethtool -K PEER tx off txvlan off gro on` on its peer",
        member.name);
  }
  if (!topology.vlans.empty() && has_fixed_vlan_stripping(member)) {
    return fmt::format(
        "{} always removes VLAN tags before XDP sees them, so frames of {} would return untagged; use an "
        "interface without VLANs",
        member.name, topology.vlans[0].name);
  }
  if (member.index != topology.interface.index && (member.program_id | member.generic_program_id) != 0) {
    return fmt::format(
        "{0}, a member of {1}, has an XDP program of its own; remove it with `syntick filter detach "
        "--interface "
        "{0}` or `ip link set {0} xdp off`",
        member.name, topology.interface.name);
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> find_stacking_problem(const Topology& topology) {
  const Link& interface = topology.interface;
  if (topology.parent && (interface.kind == "vlan" || interface.kind == "macvlan")) {
    return fmt::format("{} is a {} device, which has no native XDP; set --interface to {}", interface.name,
                       interface.kind, topology.parent->name);
  }
  if (topology.master && topology.master->kind == "bond") {
    return fmt::format(
        "{0} is a member of the bond {1}, whose other members would not return frames; set --interface to "
        "{1}",
        interface.name, topology.master->name);
  }
  if (topology.master && topology.master->kind == "team") {
    return fmt::format("{} is a port of the team {}, which has no native XDP; replace the team with a bond",
                       interface.name, topology.master->name);
  }
  return std::nullopt;
}

std::vector<std::string> find_interface_problems(const Topology& topology) {
  if (auto problem = find_stacking_problem(topology)) return {*problem};
  const Link& interface = topology.interface;
  std::vector<std::string> problems;
  if (auto problem = find_bond_problem(interface)) problems.push_back(*problem);
  for (const Member& member : topology.members) {
    if (auto problem = find_member_problem(topology, member)) problems.push_back(*problem);
  }
  return problems;
}

}  // namespace syntick
