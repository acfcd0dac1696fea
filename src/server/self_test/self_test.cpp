#include "server/self_test/self_test.hpp"

#include <fmt/core.h>
#include <linux/bpf.h>
#include <linux/rtnetlink.h>

#include <algorithm>

#include "base/clock.hpp"
#include "base/services.hpp"
#include "server/host/addresses.hpp"
#include "server/host/causes.hpp"
#include "server/host/listeners.hpp"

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
// NAT may publish a range's port that has no listener. Of a long range, only the first ones are tested,
// and those on which a client or find_diverted_port() has met NAT.
constexpr size_t kMaxUnusedPortCount = 64;
constexpr size_t kMaxTranslatedPortCount = 1024;
// An obstacle that only clients meet lasts until the ruleset changes, or this long if no change is announced.
constexpr int64_t kUnconfirmedObstacleTimeMs = 10'000;
// For the other ports of one range, in one round.
constexpr int64_t kMaxNewPortsTimeMs = 2000;
constexpr int64_t kMaxKnownPortsTimeMs = 10;
constexpr int64_t kMaxFirstScanTimeMs = 2000;
constexpr int64_t kMaxScanTimeMs = 25;

bool is_refusal(SelfTestResult result) {
  return result == kRefused || result == kAckRefused || result == kNotTracked;
}

bool is_silent_failure(SelfTestResult result) {
  return result == kNotAssigned || result == kCompletionDropped || result == kIntercepted ||
         result == kNotOpened || result == kSynNotObserved || result == kConntrackFull || is_refusal(result);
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
      programs_(programs),
      tracer_(programs, injector, interface_.index, find_excluded_port(interface_, programs)) {
  programs.get_self_test_settings().source_port = tracer_.get_source_port();
  read_ruleset();  // the steering program is attached before the first round
}

void SelfTest::read_ruleset() {
  chains_ = chain_monitor_.read_chains(programs_.get_self_test_settings());
  for (const bool is_ipv4 : {true, false}) {
    if (chains_.may_redirect[is_ipv4]) tracer_.attach_hook(Hook::kAfterPrerouting, is_ipv4);  // for clients
  }
}

void SelfTest::add_problems(HostReport& report, const LiveKeys& keys) {
  programs_.get_self_test_settings().source_port = tracer_.get_source_port();  // each interface has its own
  if (keys.count != 0) inspect_hooks(report, keys.keys[0]);
  read_ruleset();
  has_final_results_ = true;
  for (ServiceReport& service : report.services) {
    ServiceState& state = states_[service.index];
    if (state.service != service.service) state = {.service = service.service};
    uint32_t obstacles = device_obstacles_[service.service.address.is_ipv4()];
    const bool is_due = get_boot_time_ms() - state.listening_port.test_time_ms >= kMinRoundIntervalMs;
    has_final_results_ &= is_due;
    if (keys.count != 0 && obstacles == 0 && is_due) {
      test_listening_port(service, report, keys.keys[0]);
      test_other_ports(service, report, keys.keys[0]);
    }
    const PortState* worst = &state.listening_port;
    const auto add_port = [&](const PortState& port) {
      obstacles |= port.translation.obstacles;
      service.has_listener |= is_success(port.result) || port.result == kForwarded;
      if (is_success(port.result) &&
          port.listener != Endpoint{service.service.address, port.translation.port})
        service.redirects[port.translation.port] = port.listener;
      // A range's unused ports may be closed, which a full conntrack table hides.
      if (is_success(worst->result) && port.result != kUnknown && port.result != kNoListener &&
          port.result != kRefused && port.result != kConntrackFull && !is_success(port.result))
        worst = &port;
    };
    add_port(state.listening_port);
    for (const auto& [port, other] : state.other_ports) add_port(other);
    add_obstacles(service, obstacles);
    const Policy policy = service.policy;
    if (policy != Policy::kStock)
      add_self_test_problem(worst->result, worst->listener, interface_, report, service);
    // A filter's cookies still open the connections of the ports that work.
    if (worst != &state.listening_port) service.policy = std::min(policy, Policy::kAcceptOnly);
    check_container_host(report, service);
    service.is_beside_nat = may_divert(service.service);
  }
  tracer_.finish_round();
}

SelfTest::Target SelfTest::make_target(const ServiceReport& service, uint16_t port, const HostReport& report,
                                       const SlotKey& key) const {
  const Endpoint endpoint{service.service.address, port};
  Endpoint public_endpoint = service.public_endpoint;
  public_endpoint.port += port - service.service.first_port;
  return {endpoint, public_endpoint, endpoint, service.mac_address.value_or(report.devices.mac_address),
          key,      service.index};
}

// Only a BPF program can list the hooks. It does so for a completion that has no listener, and drops it.
void SelfTest::inspect_hooks(const HostReport& report, const SlotKey& key) {
  if (get_boot_time_ms() - inspection_time_ms_ < kMinRoundIntervalMs) return;
  inspection_time_ms_ = get_boot_time_ms();
  for (const bool is_ipv4 : {true, false}) {
    const auto service = std::ranges::find(
        report.services, is_ipv4, [](const ServiceReport& entry) { return entry.service.address.is_ipv4(); });
    if (service == report.services.end()) continue;
    programs_.get_self_test_settings().has_bridge_netfilter = report.devices.has_bridge_netfilter[is_ipv4];
    Target target = make_target(*service, service->listening_port, report, key);
    target.listener.port = 0;
    take_test_obstacles(target);
    if (repeat_completion(target, kUnknown) != kUnknown)
      device_obstacles_[is_ipv4] = take_test_obstacles(target);
  }
  programs_.get_self_test_settings().has_bridge_netfilter = false;
}

void SelfTest::check_container_host(const HostReport& report, ServiceReport& service) const {
  const auto& [address, first_port] = service.public_endpoint;
  const Service published{
      address, first_port,
      static_cast<uint16_t>(first_port + service.service.last_port - service.service.first_port)};
  const auto is_published = [&](const Service& other) {
    return other.address == published.address && other.has_port(published.first_port) &&
           other.has_port(published.last_port);
  };
  if (published == service.service ||
      (programs_.get_self_test_settings().table_hooks[address.is_ipv4()] & kHostNatHook) == 0 ||
      std::ranges::any_of(report.devices.host_services, is_published)) {
    return;
  }
  service.add_problem(
      Policy::kAcceptOnly,
      fmt::format("no server shows the cookies of {0} to the firewall of this container's host; "
                  "run `syntick server --service {0}` there, or fix the problem that it reports",
                  format_service(published)));
}

uint32_t SelfTest::take_test_obstacles(const Target& target) const {
  return std::atomic_ref(programs_.get_observations(target.service_index).self_test_obstacles).exchange(0);
}

// A rule may apply only to some clients, whose next packet shows whether it is still there.
void SelfTest::add_obstacles(ServiceReport& service, uint32_t tested_obstacles) {
  ServiceState& state = states_[service.index];
  const std::atomic_ref mask(programs_.get_observations(service.index).client_obstacles);
  const int64_t now_ms = get_boot_time_ms();
  // The mask stands in for the policy until that has followed.
  if (const uint32_t obstacles = state.client_obstacles == 0 ? mask.load() : mask.exchange(0)) {
    state.client_obstacles |= obstacles;
    state.client_generation = state.generation;
    state.client_time_ms = now_ms;
  }
  state.generation = chains_.generation;
  const bool is_change_announced =
      !chains_.has_legacy_rules && (state.client_obstacles & kDeviceObstacles) == 0;
  const bool is_repaired =
      std::exchange(state.tested_obstacles, tested_obstacles) != 0 && tested_obstacles == 0;
  const int64_t age_ms = now_ms - state.client_time_ms;
  if (is_repaired || (state.client_generation != chains_.generation && age_ms >= kMinTranslationAgeMs) ||
      (!is_change_announced && age_ms >= kUnconfirmedObstacleTimeMs)) {
    if (std::exchange(state.client_obstacles, 0) != 0) mask.store(0);
  }
  const uint32_t obstacles = tested_obstacles | state.client_obstacles;
  for (std::string& problem : describe_obstacles(obstacles, interface_, service.service))
    service.add_problem(get_max_policy(obstacles), std::move(problem));
}

// Continues a pass over the range with one SYN for each port, which ends after PREROUTING. Returns the first
// port that needs a whole test.
std::optional<uint16_t> SelfTest::find_diverted_port(const ServiceReport& service, const HostReport& report,
                                                     const SlotKey& key) {
  const Service& range = service.service;
  const uint32_t port_count = range.last_port - range.first_port + 1;
  if (port_count <= kMaxUnusedPortCount || !may_divert(range)) return std::nullopt;
  PortScan& scan = states_[service.index].scan;
  const int64_t start_ms = get_boot_time_ms();
  const int64_t deadline_ms = start_ms + (scan.start_ms == 0 ? kMaxFirstScanTimeMs : kMaxScanTimeMs);
  if (scan.start_ms == 0 || scan.generation != chains_.generation ||
      (chains_.has_legacy_rules && start_ms - scan.start_ms >= kMaxTranslationAgeMs)) {
    // The offset stays, or frequent changes would keep the scan from the last ports.
    scan = {chains_.generation, start_ms, scan.offset, port_count};
  }
  Address local_address = range.address;  // the latest, which saves a route lookup for each port
  for (uint32_t lost_count = 0;
       scan.remaining_count != 0 && lost_count < kMaxLostAttemptCount && get_boot_time_ms() < deadline_ms;) {
    --scan.remaining_count;
    scan.offset = (scan.offset == 0 ? port_count : scan.offset) - 1;
    const Target target = make_target(service, range.first_port + scan.offset, report, key);
    const Checkpoint syn = trace_prerouting(target.endpoint, target.mac_address);
    lost_count += !syn.is_reached;
    const Address& address = syn.destination.address;
    const bool is_forwarded = syn.is_reached && address != range.address &&
                              std::exchange(local_address, address) != address && !is_local_address(address);
    if (take_test_obstacles(target) != 0 || is_forwarded) {
      scan.remaining_count = 0;  // its repair changes the ruleset
      return target.endpoint.port;
    }
  }
  return std::nullopt;
}

// The firewall may close an internal listener of a range, so any listener that passes stands for the range.
void SelfTest::test_listening_port(ServiceReport& service, const HostReport& report, const SlotKey& key) {
  ServiceState& state = states_[service.index];
  const auto list_ports = [&] {
    std::set<uint16_t> ports;
    for (const Listener& listener : list_listeners()) {
      if (listener.can_accept(service.service)) ports.insert(listener.endpoint.port);
    }
    return ports;
  };
  if (state.open_port != 0 && list_ports().contains(state.open_port))
    service.listening_port = state.open_port;
  test_port(make_target(service, service.listening_port, report, key), report, state.listening_port);
  const SelfTestResult result = state.listening_port.result;
  if (service.service.first_port == service.service.last_port ||
      (result != kRefused && result != kAckRefused && result != kConntrackFull))
    return;
  const int64_t start_ms = get_boot_time_ms();
  for (const uint16_t port : list_ports()) {
    if (get_boot_time_ms() - start_ms >= kMaxNewPortsTimeMs) return;
    if (port == service.listening_port) continue;
    PortState candidate;
    test_port(make_target(service, port, report, key), report, candidate);
    if (!is_success(candidate.result)) continue;
    state.listening_port = candidate;
    service.listening_port = state.open_port = port;
    return;
  }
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
    std::set<uint16_t>& translated_ports = states_[service.index].translated_ports;
    const uint16_t port = std::atomic_ref(programs_.get_observations(service.index).translated_port).load();
    if (range.has_port(port) && translated_ports.size() < kMaxTranslatedPortCount)
      translated_ports.insert(port);
    if (const auto diverted_port = find_diverted_port(service, report, key)) {
      translated_ports.insert(*diverted_port);
      states_[service.index].other_ports.erase(*diverted_port);  // so that it is tested in this round
    }
    ports.insert(translated_ports.begin(), translated_ports.end());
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
    test_port(make_target(service, port, report, key), report, states[port]);
  }
}

void SelfTest::test_port(Target target, const HostReport& report, PortState& state) {
  const bool was_table_full = is_conntrack_table_full();
  SelfTestResult result = test_service(target, report, state);
  // A refused host admits no cookie, so Linux would reset the completions that wait for room in the table.
  if (is_refusal(result) && !is_refusal(state.result) && (was_table_full || is_conntrack_table_full())) {
    result = kConntrackFull;
    state.syn_control = {};
  }
  state.test_time_ms = get_boot_time_ms();
  if (result == kUnknown) return;
  state.silent_round_count = is_silent_failure(result) ? state.silent_round_count + 1 : 0;
  if (is_silent_failure(result) && is_success(state.result) &&
      state.silent_round_count < kMinSilentRoundCount) {
    has_final_results_ = false;
    return;
  }
  state.result = result;
  state.listener = target.listener;
}

SelfTestResult SelfTest::test_service(Target& target, const HostReport& report, PortState& state) {
  update_translation(target, !report.virtual_service_marks.empty(), state.translation);
  if (state.translation.obstacles != 0) return kUnknown;
  if (const auto& syn = state.translation.public_syn) {
    if (syn->destination != target.public_endpoint || syn->socket_state != 0) return kTranslatedHere;
  }
  if (const auto& syn = state.translation.service_syn) {
    target.listener = syn->destination;
    if (report.virtual_service_marks.contains(syn->mark)) return kVirtualService;
    if (syn->destination != target.endpoint && !syn->is_translated) return kRewritten;
  }
  // The steering program would find a wildcard listener even for packets that the host forwards or discards.
  if (!is_local_address(target.listener.address)) {
    return target.listener.address == target.endpoint.address ? kForeignAddress : kForwarded;
  }
  SynControl& control = state.syn_control;
  const SelfTestResult result =
      repeat_completion(target, control.time_ms == 0 ? state.result : state.synless_result);
  state.synless_result = result;
  if (result == kRefused || result == kNotTracked) return test_with_syn(target, state);
  if (result != kUnknown) control = {};
  return result;
}

bool SelfTest::is_syn_due(uint64_t chains_version, int64_t time_ms) const {
  return time_ms == 0 ||
         get_boot_time_ms() - time_ms >=
             (chains_version == chains_.version ? kMaxTranslationAgeMs : kMinTranslationAgeMs);
}

// The rules may admit a completion only after its SYN, for example by a connection mark.
SelfTestResult SelfTest::test_with_syn(Target target, PortState& state) {
  SynControl& control = state.syn_control;
  const bool is_failure_unconfirmed = is_success(state.result) && !is_success(control.result);
  if (!is_failure_unconfirmed && !is_syn_due(control.chains_version, control.time_ms)) return control.result;
  target.sends_syn = true;
  control = {.time_ms = get_boot_time_ms()};
  for (uint32_t count = 0; count < kMaxLostAttemptCount && !is_success(control.result); ++count)
    control.result = try_completion(target);
  if (is_success(control.result)) control.chains_version = chains_.version;
  return control.result;
}

Checkpoint SelfTest::trace_prerouting(const Endpoint& destination, MacAddress mac_address) {
  Segment syn = tracer_.make_syn(destination);
  // NAT rules do not see a packet of the completions' flow, which has a conntrack entry.
  syn.flow.source_port += kSelfTestPortCount;
  return tracer_.trace_syn(syn, mac_address, Hook::kAfterPrerouting);
}

void SelfTest::update_translation(const Target& target, bool needs_syn, Translation& translation) {
  const bool is_ipv4 = target.endpoint.address.is_ipv4();
  const bool has_syn_proxy = (programs_.get_self_test_settings().table_hooks[is_ipv4] & kSynProxyHook) != 0;
  const bool needs_public_syn =
      target.public_endpoint != target.endpoint && is_local_address(target.public_endpoint.address);
  needs_syn |= needs_public_syn || has_syn_proxy || chains_.may_redirect[is_ipv4];
  if (translation.port != target.endpoint.port || !needs_syn) translation = {.port = target.endpoint.port};
  if (!needs_syn || !is_syn_due(translation.chains_version, translation.time_ms)) return;
  translation.time_ms = get_boot_time_ms();
  translation.chains_version = chains_.version;
  const auto update_checkpoint = [&](const Endpoint& destination, std::optional<Checkpoint>& result) {
    const Checkpoint checkpoint = trace_prerouting(destination, target.mac_address);
    if (checkpoint.is_reached) result = checkpoint;
    if (!checkpoint.is_reached) translation.chains_version = 0;
  };
  if (!needs_public_syn) translation.public_syn.reset();
  if (needs_public_syn) update_checkpoint(target.public_endpoint, translation.public_syn);
  take_test_obstacles(target);
  update_checkpoint(target.endpoint, translation.service_syn);
  // Its rule may be for another port, which only a SYN in INPUT shows.
  if (has_syn_proxy)
    tracer_.trace_syn(tracer_.make_syn(target.endpoint), target.mac_address, &Trace::listener);
  translation.obstacles = take_test_obstacles(target);
}

SelfTestResult SelfTest::repeat_completion(const Target& target, SelfTestResult last_result) {
  const int64_t deadline_ms = get_boot_time_ms() + kMaxRepetitionTimeMs;
  SelfTestResult result = try_completion(target);
  for (uint32_t count = 1; count < kMaxAttemptCount; ++count) {
    if (result == kUnknown
            ? count >= kMaxLostAttemptCount
            : !is_silent_failure(result) || result == last_result || get_boot_time_ms() >= deadline_ms)
      break;
    sleep_ms(1);
    result = try_completion(target);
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
  SelfTestResult result = kUnknown;
  programs_.get_netfilter().test_opening(target.service_index,
                                         [&] { return is_success(result = send_completion(target)); });
  return result;
}

SelfTestResult SelfTest::send_completion(const Target& target) {
  Segment syn_ack;
  make_syn_ack(target.key, tracer_.make_syn(target.public_endpoint), syn_ack);
  Segment completion = make_completion(syn_ack);
  completion.flow.destination = target.endpoint.address;
  completion.flow.destination_port = target.endpoint.port;
  completion.window = 502;

  SelfTestSettings& settings = programs_.get_self_test_settings();
  settings.listener = target.listener;
  settings.sends_syn = target.sends_syn;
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
  if (is_opened) {
    if (counts.syn_lost != start_counts.syn_lost) return kSynNotObserved;
    const Endpoint& destination = trace.listener.destination;
    return destination == target.endpoint || destination == target.listener ? kOpened : kRewritten;
  }
  if (!steering_result) return classify_trace(target, trace);
  return target.sends_syn && counts.syn_lost != start_counts.syn_lost ? kRefused : *steering_result;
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
  if (!trace.listener.is_reached) {
    if (!trace.before_prerouting.is_reached) return kCompletionDropped;
    return target.sends_syn ? kAckRefused : kRefused;
  }
  // TCP opens no connection for a client to which the host has no route.
  NetlinkSocket socket(NETLINK_ROUTE);
  const Route route = look_up_route(socket, {get_self_test_address(is_ipv4), target.listener.address});
  return route.type == RTN_UNICAST ? kNotOpened : kUnroutable;
}

}  // namespace syntick::server
