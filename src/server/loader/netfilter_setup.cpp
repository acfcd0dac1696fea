#include "server/loader/netfilter_setup.hpp"

#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>

#include <atomic>

#include "base/clock.hpp"
#include "server/host/nftables.hpp"

namespace syntick::server {
namespace {

// After a rule's deletion, requests lapse for this long, because the self-test may follow it 1.5 s late.
constexpr int64_t kRequestLapseTimeMs = 3500;
// The tables stay meanwhile: a firewall's reload deletes its rules before it adds them again.
constexpr int64_t kMaxReloadTimeMs = 5000;

}  // namespace

NetfilterSetup::NetfilterSetup(const BpfObject& steering_object, SharedState& shared_state, bool is_temporary)
    : shared_state_(shared_state),
      state_(steering_object.map_value<FirewallState>(kFirewallMapName)),
      observer_(steering_object, shared_state.hash_key),
      tables_(is_temporary),
      notifications_(NETLINK_NETFILTER, 1U << (NFNLGRP_NFTABLES - 1)),
      generation_(read_ruleset_generation()),
      start_ms_(get_boot_time_ms()) {
  if (generation_ != state_->generation) note_deletion();
  follow_rule_changes();
}

// The zone table keeps conntrack on, so it must not outlast the rule that needed it.
void NetfilterSetup::note_deletion() {
  deletion_ms_ = get_boot_time_ms();
  is_retest_due_.set();
}

// Other changes, such as the bans in a set, are frequent and concern no table.
void NetfilterSetup::follow_rule_changes() {
  bool has_deletion = false;
  const bool is_complete = notifications_.read_notifications([&](const nlmsghdr& message) {
    const uint16_t type = NFNL_MSG_TYPE(message.nlmsg_type);  // a deleted chain or table reports each rule
    if ((type != NFT_MSG_NEWRULE && type != NFT_MSG_DELRULE) ||
        is_own_table(mnl_attr_get_str(parse_attributes(message, sizeof(nfgenmsg))[NFTA_RULE_TABLE])))
      return;
    has_unread_rules_ = true;
    has_deletion |= type == NFT_MSG_DELRULE;
  });
  if (has_deletion || !is_complete) note_deletion();
  has_unread_rules_ |= !is_complete;
  if (!has_unread_rules_) return;
  const std::array<bool, 2> has_rules = find_state_rules();
  for (const bool is_ipv4 : {true, false})
    std::atomic_ref(state_->has_state_rules[is_ipv4]).store(has_rules[is_ipv4]);
  has_unread_rules_ = false;
}

// iptables-legacy announces no change. A large table is slow to read, and may take 1% of the time.
void NetfilterSetup::read_legacy_rules() {
  if (get_boot_time_ms() < next_legacy_read_ms_) return;
  const int64_t start_ns = read_clock_ns(CLOCK_THREAD_CPUTIME_ID);
  for (const bool is_ipv4 : {true, false}) {
    if (!std::atomic_ref(state_->has_legacy_filter[is_ipv4]).exchange(false)) continue;
    const bool is_stateless = !has_legacy_state_rules(is_ipv4);
    if (!std::atomic_ref(state_->is_legacy_stateless[is_ipv4]).exchange(is_stateless) && is_stateless)
      note_deletion();
  }
  const int64_t cpu_time_ns = read_clock_ns(CLOCK_THREAD_CPUTIME_ID) - start_ns;
  next_legacy_read_ms_ = get_boot_time_ms() + 100 * cpu_time_ns / kNanosecondsPerMillisecond;
}

void NetfilterSetup::begin_check() {
  generation_ = read_ruleset_generation();
  observer_.restore_sockets();
  grant_requests();
  follow_rule_changes();
  read_legacy_rules();
  const int64_t now_ms = get_boot_time_ms();
  for (const bool is_ipv4 : {true, false}) {
    for (const Prerequisite table : kOpeningTables) {
      const std::atomic_ref is_requested(state_->is_requested[is_ipv4][table]);
      if (now_ms - deletion_ms_ < kRequestLapseTimeMs) is_requested.store(false);
      if (!is_requested.load() && now_ms - std::max(start_ms_, deletion_ms_) >= kMaxReloadTimeMs)
        generation_ += tables_.delete_table(table, is_ipv4);
    }
  }
}

void NetfilterSetup::finish_check(bool has_final_results) {
  grant_requests();
  std::atomic_ref(state_->generation).store(generation_);
  if (has_final_results) std::atomic_ref(state_->judged_generation).store(generation_);
  observer_.store_descriptors();
  // `syntick server detach` may have deleted them just before they were added.
  if (std::atomic_ref(shared_state_.is_detached).load() != 0) tables_.delete_all_tables();
}

// Returns whether it has added anything.
bool NetfilterSetup::grant_requests() {
  bool has_added = false;
  for (const bool is_ipv4 : {true, false}) {
    const auto is_requested = [&](Prerequisite prerequisite) {
      return std::atomic_ref(state_->is_requested[is_ipv4][prerequisite]).load();
    };
    if (is_requested(kObserver) && !observer_.is_attached(is_ipv4)) {
      std::atomic_ref(state_->observer_priorities[is_ipv4]).store(observer_.attach_programs(is_ipv4));
      has_added = true;
    }
    for (const Prerequisite table : kOpeningTables) {
      if (!is_requested(table) || !tables_.add_table(table, is_ipv4)) continue;
      ++generation_;  // after another program's change, the generations still differ
      has_added = true;
    }
  }
  return has_added;
}

void NetfilterSetup::test_opening(uint32_t service_index, const std::function<bool()>& try_opening) {
  const auto try_method = [&](OpeningMethod excluded_method) {
    std::atomic_ref(state_->refused_test_method).store(excluded_method);
    std::atomic_ref(state_->test_method).store(OpeningMethod::kPlain);
    // An attempt stops at the first prerequisite that is missing.
    for (uint32_t count = 0; count <= kPrerequisiteCount; ++count) {
      if (try_opening()) return true;
      if (!grant_requests()) break;
    }
    return false;
  };
  const std::atomic_ref preferred_method(state_->preferred_methods[service_index]);
  const std::atomic_ref test_method(state_->test_method);
  if (is_retest_due_[service_index] && preferred_method.load() != OpeningMethod::kPlain) {
    if (try_method(preferred_method.load())) {
      is_retest_due_[service_index] = false;
      return preferred_method.store(OpeningMethod::kPlain);
    }
    if (test_method.load() == OpeningMethod::kPlain) return;  // it has not reached the firewall
  }
  is_retest_due_[service_index] = false;
  if (try_method(OpeningMethod::kPlain)) return;
  if (test_method.load() != OpeningMethod::kPlain && try_method(test_method.load()))
    preferred_method.store(test_method.load());
}

}  // namespace syntick::server
