#include "server/self_test/self_test.hpp"

#include <bpf/bpf.h>
#include <linux/bpf.h>
#include <linux/rtnetlink.h>

#include <algorithm>

#include "base/clock.hpp"
#include "server/host/addresses.hpp"
#include "server/host/causes.hpp"
#include "server/host/listeners.hpp"
#include "server/loader/netfilter_modules.hpp"
#include "server/loader/opening_zone.hpp"

namespace syntick::server {
namespace {

using enum SelfTestResult;

// The supervisor also checks the host after each change of a route.
constexpr int64_t kMinRoundIntervalMs = 250;
// A limiter also drops packets silently. One that passes a tenth drops all of these once in 25,000 times,
// over the rounds.
constexpr uint32_t kMaxAttemptCount = 32;
constexpr uint32_t kMinSilentRoundCount = 3;
// On a busy CPU, those attempts would delay the result by seconds.
constexpr int64_t kMaxRepetitionTimeMs = 100;
// Each attempt adds to the load of a host that loses packets.
constexpr uint32_t kMaxLostAttemptCount = 3;
// PREROUTING rules may count the SYN that shows a translation, so it is sent only after a change, or rarely.
constexpr int64_t kMinTranslationAgeMs = 1500;
constexpr int64_t kMaxTranslationAgeMs = 30'000;
// Linux frees a deleted rule in the background, and conntrack's hooks with it.
constexpr int64_t kConntrackReleaseTimeMs = 2000;
// A firewall's reload deletes its rules before it adds them again.
constexpr int64_t kMaxReloadTimeMs = 5000;
// NAT may publish a range's port that has no listener. Of a long range, only the first ones are tested,
// and those that a rule names.
constexpr size_t kMaxUnusedPortCount = 64;
// For the other ports of one range, in one round.
constexpr int64_t kMaxNewPortsTimeMs = 2000;
constexpr int64_t kMaxKnownPortsTimeMs = 10;
// For each range, which bounds the size of /status.
constexpr size_t kMaxListedPortCount = 16;

bool is_silent_failure(SelfTestResult result) {
  return result == kNotAssigned || result == kCompletionDropped || result == kIntercepted ||
         result == kNotOpened || result == kSynNotObserved || result == kNotTracked ||
         result == kReplyRefused;
}

// What the steering program has done with the self-test's completions.
struct SteeringCounts {
  explicit SteeringCounts(CpuCounts& counts) {
    const auto load_count = [](auto& array, auto index) {
      return std::atomic_ref(array[static_cast<size_t>(index)]).load();
    };
    assigned = load_count(counts.decisions, Reason::kAccepted);
    not_assigned = load_count(counts.steering, Steering::kOpenFailed) +
                   std::atomic_ref(counts.invalid_completions).load();
    no_listener = load_count(counts.steering, Steering::kNoListener);
    unusable_listener = load_count(counts.steering, Steering::kLinuxHandshake);
    not_tracked = load_count(counts.steering, Steering::kUnprotected);
    syn_submitted = load_count(counts.steering, Steering::kSynSubmitted);
    syn_lost = load_count(counts.steering, Steering::kFirewallDropped);
  }

  // Nothing if the program has given a completion to Linux since `start`.
  std::optional<SelfTestResult> get_result(const SteeringCounts& start) const {
    if (assigned != start.assigned) return std::nullopt;
    if (no_listener != start.no_listener) return kNoListener;
    if (unusable_listener != start.unusable_listener) return kUnusableListener;
    if (not_tracked != start.not_tracked) return kNotTracked;
    return not_assigned != start.not_assigned ? kNotAssigned : kUnknown;
  }

  uint64_t assigned;
  uint64_t not_assigned;
  uint64_t no_listener;
  uint64_t unusable_listener;
  uint64_t not_tracked;
  uint64_t syn_submitted;
  uint64_t syn_lost;
};

// A stopped server's program still claims the flows of its source port. A new server replaces that program,
// but `check --host` runs beside it. Returns 0 for none.
uint16_t find_excluded_port(const Interface& interface, const Programs& programs) {
  if (!programs.get_self_test_settings().ignores_clients) return 0;
  const std::shared_ptr<const Settings> settings = map_attached_settings(interface.index);
  if (settings) return settings->self_test.source_port;
  return open_steering_programs(interface.index).empty() ? 0 : kFirstSelfTestPort;  // an earlier release's
}

}  // namespace

SelfTest::SelfTest(Interface interface, const Programs& programs, const Injector& injector)
    : interface_(std::move(interface)),
      is_bridge_(read_link(interface_.index).kind == "bridge"),
      programs_(programs),
      tracer_(programs, injector, find_excluded_port(interface_, programs)) {
  programs.get_self_test_settings().source_port = tracer_.get_source_port();
  read_ruleset();  // the steering program is attached before the first round
}

void SelfTest::read_ruleset() {
  SelfTestSettings& settings = programs_.get_self_test_settings();
  chains_ = chain_monitor_.read_chains(settings);
  const RuleFeatures old_features = std::exchange(rule_features_, chain_monitor_.read_rule_features());
  // Such a rule may break cookies, so its test is due at once.
  for (ServiceState& state : states_) {
    if (std::ranges::any_of(rule_features_.diversions, [&](const Diversion& rule) {
          return state.service != Service{} && rule.may_match(state.service, interface_) &&
                 std::ranges::find(old_features.diversions, rule) == old_features.diversions.end();
        })) {
      state.listening_port.test_time_ms = state.listening_port.translation.time_ms = 0;
    }
  }
  settings.rule_kinds =
      (rule_features_.matches_socket ? kSocketRule : 0) | (rule_features_.may_set_zone ? kZoneRule : 0) |
      (rule_features_.may_divert || chains_.has_legacy_rules ? kDivertRule : 0) |
      (chains_.has_ingress ? kIngressRule : 0) | (rule_features_.matches_bridge_port ? kPortRule : 0);
  const uint32_t key = 0;
  bpf_map_update_elem(programs_.get_object().get_map_descriptor(kGenerationMapName), &key,
                      &chains_.generation, BPF_ANY);
}

// A firewall's reload may delete the table. Its rules turn conntrack on, so it exists only beside NAT and
// another user of conntrack. One that cannot be listed shows by conntrack's hook, but only while the table is
// absent. Returns whether the ruleset has changed.
bool SelfTest::update_opening_table() {
  SelfTestSettings& settings = programs_.get_self_test_settings();
  if (settings.ignores_clients) return false;
  bool has_changed = false;
  for (const bool is_ipv4 : {true, false}) {
    OpeningTableState& state = opening_tables_[is_ipv4];
    const bool has_table = rule_features_.has_opening_table[is_ipv4];
    const bool has_rule = rule_features_.uses_conntrack[is_ipv4];
    const bool has_legacy_rule = rule_features_.may_use_legacy_conntrack[is_ipv4];
    const int64_t now_ms = get_boot_time_ms();
    int64_t deletion_ms = state.deletion_ms;
    if (has_rule || (has_legacy_rule && !state.had_legacy_rule)) {
      deletion_ms = 0;
    } else if (state.had_rule || (state.had_legacy_rule && !has_legacy_rule)) {
      deletion_ms = has_table ? now_ms + kMaxReloadTimeMs : 0;
    }
    const bool has_lost_user = deletion_ms != 0 && now_ms >= deletion_ms;
    if (has_lost_user) deletion_ms = 0;
    const uint8_t hooks =
        std::atomic_ref(settings.table_hooks[is_ipv4]).fetch_and(UINT8_MAX ^ kUnreadNatHook);
    const bool has_unlisted_user =
        !has_lost_user && (has_table || (state.trusts_hooks && (hooks & kUnreadNatHook) != 0));
    const bool is_needed = chains_.has_nat[is_ipv4] && (has_rule || has_unlisted_user) &&
                           std::atomic_ref(programs_.get_state().is_detached).load() == 0;
    if (is_needed && !has_table) has_changed |= add_opening_table(is_ipv4);
    if (!is_needed && has_table && (state.is_needed || has_lost_user))
      has_changed |= delete_opening_table(is_ipv4);

    const bool has_known_user = has_table || has_rule;
    const int64_t release_end_ms =
        has_known_user || state.had_known_user ? now_ms + kConntrackReleaseTimeMs : state.release_end_ms;
    state = {is_needed,      has_rule,   has_legacy_rule, has_known_user, now_ms >= release_end_ms,
             release_end_ms, deletion_ms};
  }
  return has_changed;
}

bool SelfTest::may_divert(const Service& service) const {
  return chains_.has_legacy_rules ||
         std::ranges::any_of(rule_features_.diversions,
                             [&](const Diversion& rule) { return rule.may_match(service, interface_); });
}

// False if they were attached already.
bool SelfTest::attach_observers(bool is_ipv4) {
  uint16_t& port = programs_.get_self_test_settings().listener_ports[is_ipv4];
  if (port != 0) return false;
  port = tracer_.observe_handshakes(is_ipv4);
  return true;
}

void SelfTest::add_problems(HostReport& report, const LiveKeys& keys) {
  read_ruleset();
  if (update_opening_table()) read_ruleset();
  const std::vector<Diversion> bypassed_rules =
      find_bypassed_rules(rule_features_.ingress_syn_rules, interface_);
  for (ServiceReport& service : report.services) {
    if (rule_features_.matches_socket) attach_observers(service.service.address.is_ipv4());
    ServiceState& state = states_[service.index];
    if (state.service != service.service) state = {.service = service.service};
    if (keys.count != 0 && get_boot_time_ms() - state.listening_port.test_time_ms >= kMinRoundIntervalMs) {
      test_port(service, service.listening_port, report, keys.keys[0], state.listening_port);
      test_other_ports(service, report, keys.keys[0]);
    }
    const PortState* worst = &state.listening_port;
    for (const auto& [port, other] : state.other_ports) {
      if (!is_success(worst->result)) break;
      if (other.result != kUnknown && other.result != kNoListener && !is_success(other.result))
        worst = &other;
    }
    const Policy policy = service.policy;
    add_self_test_problem(worst->result, worst->listener, interface_, report, service);
    // A filter's cookies still open the connections of the ports that work.
    if (worst != &state.listening_port) service.policy = std::min(policy, Policy::kAcceptOnly);
    if (std::ranges::any_of(bypassed_rules, [&](const Diversion& rule) {
          return rule.may_match(service.service, interface_) &&
                 (rule.port_ranges.empty() || !rule.list_sample_ports(service.service).empty());
        })) {
      // The server's own cookies answer SYNs that have passed the rule, so they stay on.
      const Policy tested_policy = service.policy;
      add_self_test_problem(kSynRuleBypassed, worst->listener, interface_, report, service);
      service.policy = tested_policy;
    }
  }
  tracer_.finish_round();
  // The test may have revealed iptables-legacy's NAT, and `detach` may have run meanwhile.
  if (update_opening_table()) read_ruleset();
  store_redirects(report);
}

std::vector<uint16_t> SelfTest::list_listening_ports(const ServiceReport& service) const {
  std::set<uint16_t> ports = service.listening_ports;
  std::map<uint16_t, int> scores;  // 0 for a port without a result yet
  const auto add_result = [&](uint16_t port, const PortState& state) {
    if (state.result == kUnknown) return;
    if (state.listener != Endpoint{service.service.address, port}) {
      ports.insert(port);
      if (state.result == kNoListener) ports.erase(port);
    }
    scores[port] = state.result == kOpened ? 1 : -1;
  };
  const ServiceState& state = states_[service.index];
  // The state is another port's until the next round.
  if (state.listening_port.translation.port == service.listening_port)
    add_result(service.listening_port, state.listening_port);
  for (const auto& [port, other] : state.other_ports) add_result(port, other);
  std::vector<uint16_t> result(ports.begin(), ports.end());
  const auto best = std::ranges::max_element(result, {}, [&](uint16_t port) { return scores[port]; });
  if (best != result.end()) std::rotate(result.begin(), best, best + 1);
  result.resize(std::min(result.size(), kMaxListedPortCount));
  return result;
}

void SelfTest::test_other_ports(const ServiceReport& service, const HostReport& report, const SlotKey& key) {
  const Service& range = service.service;
  std::set<uint16_t> ports;
  if (range.first_port != range.last_port && chains_.may_redirect[range.address.is_ipv4()]) {
    for (uint32_t port = range.first_port; port <= range.last_port && ports.size() < kMaxUnusedPortCount;
         ++port)
      ports.insert(port);
    for (const Listener& listener : list_listeners()) {
      if (listener.can_accept(range)) ports.insert(listener.endpoint.port);
    }
    for (const Diversion& rule : rule_features_.diversions) {
      if (!rule.may_match(range, interface_)) continue;
      for (const uint16_t port : rule.list_sample_ports(range)) ports.insert(port);
    }
    ports.erase(service.listening_port);
  }
  std::map<uint16_t, PortState>& states = states_[service.index].other_ports;
  std::erase_if(states, [&](const auto& entry) { return !ports.contains(entry.first); });
  std::multimap<int64_t, uint16_t> ports_by_age;
  for (const uint16_t port : ports) ports_by_age.emplace(states[port].test_time_ms, port);
  const int64_t start_ms = get_boot_time_ms();
  for (const auto& [test_time_ms, port] : ports_by_age) {
    if (get_boot_time_ms() - start_ms >= (test_time_ms == 0 ? kMaxNewPortsTimeMs : kMaxKnownPortsTimeMs))
      break;
    test_port(service, port, report, key, states[port]);
  }
}

void SelfTest::store_redirects(const HostReport& report) {
  std::map<uint32_t, Endpoint> redirects;
  // Otherwise a TPROXY rule that has missed the test's SYN misses every client's.
  const bool has_branch = std::ranges::any_of(chain_monitor_.get_proxy_ruleset(), [](const Diversion& rule) {
    return rule.matches_source || rule.leaves_chain || !rule.target_chain.empty();
  });
  for (const ServiceReport& service : report.services) {
    // Other sources than the test's may go where no cookie works.
    const auto may_divert_others = [&](const Diversion& rule) {
      return rule.may_match(service.service, interface_) &&
             (!rule.is_proxy || rule.has_other_condition || has_branch);
    };
    if (chains_.has_legacy_rules || std::ranges::any_of(rule_features_.diversions, may_divert_others))
      continue;
    const auto add_redirect = [&](const PortState& state) {
      const Endpoint endpoint{service.service.address, state.translation.port};
      // A later TPROXY rule sees the listener's port.
      const auto is_proxied = [&](const Diversion& rule) {
        return rule.is_proxy && rule.port.value_or(state.listener.port) == state.listener.port;
      };
      if (is_success(state.result) && state.listener != endpoint &&
          std::ranges::none_of(rule_features_.diversions, is_proxied))
        redirects[make_redirect_key(service.index, endpoint.port)] = state.listener;
    };
    add_redirect(states_[service.index].listening_port);
    for (const auto& [port, state] : states_[service.index].other_ports) add_redirect(state);
  }
  if (redirects == redirects_) return;
  const int map = programs_.get_object().get_map_descriptor(kRedirectMapName);
  for (const auto& [key, listener] : std::exchange(redirects_, redirects)) {
    if (!redirects.contains(key)) bpf_map_delete_elem(map, &key);
  }
  // Linux answers the SYNs of a port that does not fit.
  for (const auto& [key, listener] : redirects) bpf_map_update_elem(map, &key, &listener, BPF_ANY);
}

void SelfTest::test_port(const ServiceReport& service, uint16_t port, const HostReport& report,
                         const SlotKey& key, PortState& state) {
  const Endpoint endpoint{service.service.address, port};
  Target target{endpoint,
                service.public_endpoint,
                endpoint,
                service.mac_address.value_or(report.devices.mac_address),
                key,
                service.index,
                port == service.listening_port};
  target.public_endpoint.port += endpoint.port - service.service.first_port;

  const bool is_ipv4 = endpoint.address.is_ipv4();
  const bool could_redirect = chains_.may_redirect[is_ipv4];
  SelfTestResult result = test_service(target, report, state);
  if (!could_redirect) {
    read_ruleset();  // the completion may have revealed a table of iptables-legacy
    if (chains_.may_redirect[is_ipv4]) result = test_service(target, report, state);
  }
  state.test_time_ms = get_boot_time_ms();
  if (result == kUnknown) return;
  state.silent_round_count = is_silent_failure(result) ? state.silent_round_count + 1 : 0;
  if (is_silent_failure(result) && is_success(state.result) &&
      state.silent_round_count < kMinSilentRoundCount)
    return;
  if (is_success(result)) state.is_source_refused = result != kOpened;
  state.result = result;
  state.listener = target.listener;
}

SelfTestResult SelfTest::test_service(Target& target, const HostReport& report, PortState& state) {
  update_translation(target, state.is_source_refused || !report.virtual_service_marks.empty(),
                     state.translation);
  if (const auto& syn = state.translation.public_syn) {
    if (syn->destination != target.public_endpoint || syn->socket_state != 0) return kTranslatedHere;
  }
  if (const auto& syn = state.translation.service_syn) {
    target.listener = syn->destination;
    if (report.virtual_service_marks.contains(syn->mark)) return kVirtualService;
    if (syn->socket_state != 0) return kHandoffLost;
    if (syn->destination != target.endpoint && !syn->is_translated) return kRewritten;
  }
  if (has_proxied_clients(chain_monitor_.get_proxy_ruleset(),
                          {target.endpoint.address, target.endpoint.port, target.endpoint.port}, interface_,
                          state.translation.service_syn.has_value())) {
    return kSomeProxied;
  }
  programs_.get_self_test_settings().conntrack_zone =
      state.translation.service_syn.value_or(Checkpoint{}).conntrack_zone;
  // The steering program would find a wildcard listener even for packets that the host forwards or discards.
  if (!is_local_address(target.listener.address)) {
    return target.listener.address == target.endpoint.address ? kForeignAddress : kForwarded;
  }
  if (is_bridge_ && (target.listener != target.endpoint || state.translation.drops_early_ack) &&
      has_bridge_netfilter(target.endpoint.address.is_ipv4())) {
    return kBridged;
  }
  if (!can_edit_conntrack_entries() && chains_.has_nat[target.endpoint.address.is_ipv4()] &&
      (target.listener != target.endpoint || rule_features_.sets_connection_mark)) {
    return kEntryNotEditable;
  }
  const SelfTestResult result = repeat_completion(target, state.result);
  // Unlike a client's completion, the test's has no mark from a SYN.
  const bool matches_entry = rule_features_.matches_entry ||
                             (rule_features_.matches_translation && target.listener != target.endpoint);
  const bool may_need_own_entry =
      rule_features_.matches_direction || (matches_entry && !rule_features_.matches_connection_mark);
  if (result != kRefused || !may_need_own_entry || !chains_.has_nat[target.endpoint.address.is_ipv4()] ||
      !is_syn_accepted(target, state.syn_control)) {
    return result;
  }
  return repeat_completion(target, state.result, kReplyRefused);
}

// Limits count this SYN, so only a few follow each change of the ruleset.
bool SelfTest::is_syn_accepted(const Target& target, SynControl& control) {
  if (control.generation != chains_.generation) control = {.generation = chains_.generation};
  if (!control.is_accepted && control.attempt_count < kMaxLostAttemptCount) {
    ++control.attempt_count;
    control.is_accepted =
        tracer_.trace_syn(tracer_.make_syn(target.endpoint), target.mac_address, &Trace::listener).is_reached;
  }
  return control.is_accepted;
}

void SelfTest::update_translation(const Target& target, bool needs_syn, Translation& translation) {
  const int64_t now_ms = get_boot_time_ms();
  const int64_t max_age_ms =
      translation.chains_version == chains_.version ? kMaxTranslationAgeMs : kMinTranslationAgeMs;
  if (translation.port != target.endpoint.port) translation = {.port = target.endpoint.port};
  const bool is_due = translation.time_ms == 0 || now_ms - translation.time_ms >= max_age_ms;
  bool is_sent = false;
  bool is_lost = false;
  const auto update_syn = [&](bool is_needed, const Endpoint& destination, std::optional<Checkpoint>& syn) {
    if (!is_needed) syn.reset();
    if (!is_needed || !is_due) return;
    const Checkpoint checkpoint = trace_prerouting(destination, target);
    if (checkpoint.is_reached) syn = checkpoint;
    is_sent = true;
    is_lost |= !checkpoint.is_reached;
  };
  update_syn(needs_syn || chains_.may_redirect[target.endpoint.address.is_ipv4()], target.endpoint,
             translation.service_syn);
  update_syn(target.public_endpoint != target.endpoint && is_local_address(target.public_endpoint.address),
             target.public_endpoint, translation.public_syn);
  if (is_due || !translation.service_syn)
    translation.drops_early_ack = is_bridge_ && translation.service_syn && detect_dropped_ack(target);
  if (is_sent) translation.time_ms = now_ms;
  if (is_sent && !is_lost) translation.chains_version = chains_.version;
}

Checkpoint SelfTest::trace_prerouting(const Endpoint& destination, const Target& target) {
  Segment syn = tracer_.make_syn(destination);
  // NAT rules do not see a packet of the completions' flow, which has a conntrack entry.
  syn.flow.source_port += kSelfTestPortCount;
  const Checkpoint checkpoint = tracer_.trace_syn(syn, target.mac_address, Hook::kAfterPrerouting);
  // The SYNs for a range's ports could get a real neighbour banned.
  if (checkpoint.is_reached || !target.is_listening_port) return checkpoint;
  // A list of reserved ranges does not contain a neighbour of the service's address.
  syn.flow.source = destination.address;
  syn.flow.source.words[3] ^= htonl(8);
  return tracer_.trace_syn(syn, target.mac_address, Hook::kAfterPrerouting);
}

// True if PREROUTING passes a SYN, but no ACK without one. Each ACK is followed by a SYN as its control,
// because an overloaded host loses both.
bool SelfTest::detect_dropped_ack(const Target& target) {
  const auto passes_prerouting = [&](uint8_t flags) {
    Segment segment = tracer_.make_syn(target.endpoint);
    segment.flow.source_port += kSelfTestPortCount;
    segment.flags = flags;
    return tracer_.trace_syn(segment, target.mac_address, Hook::kAfterPrerouting).is_reached;
  };
  for (uint32_t count = 0; count < kMaxLostAttemptCount; ++count) {
    if (passes_prerouting(kAck) || !passes_prerouting(kSyn)) return false;
  }
  return true;
}

// `refusal_result` replaces kRefused.
SelfTestResult SelfTest::repeat_completion(const Target& target, SelfTestResult last_result,
                                           SelfTestResult refusal_result) {
  const auto run_attempt = [&] {
    const SelfTestResult result = try_completion(target);
    return result == kRefused ? refusal_result : result;
  };
  const int64_t deadline_ms = get_boot_time_ms() + kMaxRepetitionTimeMs;
  SelfTestResult result = run_attempt();
  for (uint32_t count = 1; count < kMaxAttemptCount; ++count) {
    if (result == kUnknown
            ? count >= kMaxLostAttemptCount
            : !is_silent_failure(result) || result == last_result || get_boot_time_ms() >= deadline_ms)
      break;
    sleep_ms(1);
    result = run_attempt();
  }
  if (result != kCompletionDropped) return result;
  // The control: where a SYN fares no better, stock Linux would not serve this client either.
  if (tracer_.trace_syn(tracer_.make_syn(target.endpoint), target.mac_address, Hook::kBeforePrerouting)
          .is_reached) {
    return kCompletionDropped;
  }
  return chains_.has_ingress ? kRefused : kIntercepted;
}

SelfTestResult SelfTest::try_completion(const Target& target) {
  Segment syn_ack;
  make_syn_ack(target.key, tracer_.make_syn(target.public_endpoint), syn_ack);
  Segment completion = make_completion(syn_ack);
  completion.flow.destination = target.endpoint.address;
  completion.flow.destination_port = target.endpoint.port;
  completion.window = 502;

  SelfTestSettings& settings = programs_.get_self_test_settings();
  settings.listener = target.listener;
  settings.sequences[target.service_index] = completion.sequence;
  const SteeringCounts start_counts(programs_.get_self_test_counts());
  std::optional<SelfTestResult> steering_result = kUnknown;
  // No queue follows the steering program, so one more wait after its decision gives Linux time to finish.
  const auto is_finished = [&] {
    return std::exchange(steering_result,
                         SteeringCounts(programs_.get_self_test_counts()).get_result(start_counts)) !=
           kUnknown;
  };
  const bool is_opened = tracer_.trace_completion(completion, target.mac_address, is_finished);
  const Trace trace = tracer_.get_trace();
  const SteeringCounts counts(programs_.get_self_test_counts());
  // A host without a firewall submits no SYN, and is spared the observers' cost per packet. Nor does one
  // without a listener, but NAT may forward its clients' SYNs, which must then have no sentinel.
  if ((counts.syn_submitted != start_counts.syn_submitted || (settings.rule_kinds & kDivertRule) != 0) &&
      attach_observers(completion.flow.is_ipv4())) {
    return try_completion(target);
  }
  if (is_opened) {
    if (counts.syn_lost != start_counts.syn_lost) return kSynNotObserved;
    const Endpoint& destination = trace.listener.destination;
    return destination == target.endpoint || destination == target.listener ? kOpened : kRewritten;
  }
  return steering_result ? *steering_result : classify_trace(target, trace);
}

// For a completion that left the steering program with its request socket, and opened no connection.
SelfTestResult SelfTest::classify_trace(const Target& target, const Trace& trace) {
  const bool is_ipv4 = target.endpoint.address.is_ipv4();
  if (trace.listener.is_reached && trace.is_reset) return kHandoffLost;
  const bool had_hooks = tracer_.has_hook(Hook::kBeforePrerouting, is_ipv4);
  for (const Hook hook : {Hook::kBeforePrerouting, Hook::kAfterPrerouting})
    tracer_.attach_hook(hook, is_ipv4);
  if (!had_hooks) return kUnknown;
  for (const Checkpoint& checkpoint : {trace.before_prerouting, trace.after_prerouting}) {
    if (checkpoint.is_reached && checkpoint.destination != target.endpoint &&
        checkpoint.destination != target.listener)
      return kRewritten;
    if (checkpoint.is_reached && checkpoint.socket_state != BPF_TCP_NEW_SYN_RECV) return kHandoffLost;
  }
  if (!trace.listener.is_reached) return trace.before_prerouting.is_reached ? kRefused : kCompletionDropped;
  // TCP opens no connection for a client to which the host has no route.
  NetlinkSocket socket(NETLINK_ROUTE);
  const Route route = look_up_route(socket, {get_self_test_address(is_ipv4), target.listener.address});
  return route.type == RTN_UNICAST ? kNotOpened : kUnroutable;
}

}  // namespace syntick::server
