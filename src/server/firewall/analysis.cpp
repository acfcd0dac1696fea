#include "server/firewall/analysis.hpp"

#include "packet/segment.hpp"

namespace syntick::firewall {
namespace {

class ChainWalker {
 public:
  ChainWalker(const Table& table, const FirstPacket& syn, Findings& findings)
      : table_(table),
        syn_(syn),
        completion_{syn.interface, syn.service, kAck, syn.is_tracked},
        findings_(findings) {}

  // Returns true if every first packet gets its verdict in the chain. Linux allows no loops, and 16 levels.
  bool walk_chain(const std::string& name) {  // NOLINT(misc-no-recursion)
    const auto chain = table_.chains.find(name);
    if (chain == table_.chains.end()) return false;
    if (const auto result = results_.find(name); result != results_.end()) return result->second;
    results_[name] = false;
    bool may_have_returned = false;
    for (const Rule& rule : chain->second) {
      for (const Effect& effect : examine_rule(rule)) {
        const bool is_call = effect.action == Action::kJump || effect.action == Action::kGoto;
        const bool is_final = is_call ? walk_chain(effect.detail) : effect.action == Action::kVerdict;
        const bool is_return =
            effect.action == Action::kReturn || (effect.action == Action::kGoto && !is_final);
        may_have_returned |= is_return;
        if (effect.match == Match::kAlways && (is_final || is_return))
          return results_[name] = !may_have_returned;
      }
    }
    return false;
  }

 private:
  // Records the rule's findings, and returns its effects on a SYN.
  std::vector<Effect> examine_rule(const Rule& rule) {
    const auto record = [&](std::optional<std::string>& finding) {
      finding = finding.value_or(rule.location);
    };
    std::vector<Effect> effects = rule.list_effects(syn_);
    const auto has_action = [&](Action action) {
      return std::ranges::count(effects, action, &Effect::action) != 0;
    };
    if (has_action(Action::kTranslate)) record(findings_.translation_rule);
    if (std::ranges::count(effects, Match::kMaybe, &Effect::match) != 0) record(findings_.selective_rule);
    if (has_action(Action::kUntrack)) {
      record(findings_.untracking_rule);
    } else if (has_action(Action::kSynProxy)) {
      record(findings_.syn_proxy_rule);
    } else if (effects != rule.list_effects(completion_)) {
      record(findings_.syn_rule);
    }
    return effects;
  }

  const Table& table_;
  FirstPacket syn_;
  FirstPacket completion_;
  Findings& findings_;
  std::map<std::string, bool> results_;
};

}  // namespace

void analyze_ruleset(const Ruleset& ruleset, const Interface& interface, const Service& service,
                     Findings& findings) {
  for (const bool is_tracked : {true, false}) {
    for (const Table& table : ruleset) {
      if (!(service.address.is_ipv4() ? table.has_ipv4 : table.has_ipv6)) continue;
      ChainWalker walker(table, {interface, service, kSyn, is_tracked}, findings);
      for (const std::string& chain : table.base_chains) walker.walk_chain(chain);
    }
    if (!findings.untracking_rule) break;
  }
}

}  // namespace syntick::firewall
