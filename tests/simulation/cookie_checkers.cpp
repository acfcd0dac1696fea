#include "simulation/cookie_checkers.hpp"

#include <algorithm>

#include "keyring/derive.hpp"
#include "simulation/operator.hpp"

namespace syntick::simulation {
namespace {

constexpr uint32_t kForgeriesPerBurst = 200;
// A run makes fewer than 2^17 attempts. At 2^-24 each, a third one passes in 1 of 10^7 runs.
constexpr uint32_t kMaxAcceptedForgeries = 2;

Segment make_completion_under(const BaseKey& key, int64_t unix_time_ms, const Segment& syn) {
  const int64_t slot = get_slot(key.parameters, unix_time_ms);
  return test::complete_handshake({derive_slot_key(key, slot), slot, key.parameters.server, 0}, syn);
}

std::optional<Segment> request_completion(Node& issuer, const Segment& syn) {
  const std::optional<Packet> syn_ack = issuer.receive_packet(Packet(syn)).syn_ack;
  return syn_ack ? std::optional(make_completion(syn_ack->parse())) : std::nullopt;
}

}  // namespace

GenuineCookieChecker::GenuineCookieChecker(Context& context, Fleet& fleet)
    : context_(context), fleet_(fleet) {
  context.schedule_randomly(10, [this] { check_issuer(fleet_.draw_node()); });
}

void GenuineCookieChecker::check_issuer(Node& issuer) {
  const int64_t issue_time_ms = context_.get_time_ms();
  const std::optional<Segment> completion = request_completion(issuer, context_.draw_syn());
  if (!completion || !issuer.is_healthy_since(issue_time_ms)) return;
  const int64_t age_ms = context_.draw_with_bounds(0, kValidityMs);
  context_.schedule_after(age_ms, [=, this, &issuer] {
    Node& validator = fleet_.draw_node();
    if (!validator.is_healthy_since(context_.get_time_ms()) || fleet_.has_emergency_since(issue_time_ms))
      return;
    context_.count_event("genuine cookies presented");
    if (validator.test_completion(*completion).value_or(true)) return check_replay(validator, *completion);
    context_.record_violation(
        Promise::kP1,
        fmt::format("{} (generation {}, clock offset {} ms) refused a cookie that {} issued {} ms ago",
                    validator.get_name(), validator.get_generation(), validator.get_clock_offset_ms(),
                    issuer.get_name(), age_ms));
  });
}

// A second connection would deliver the client's first bytes again.
void GenuineCookieChecker::check_replay(Node& validator, const Segment& completion) {
  if (!validator.is_server() || !validator.test_completion(completion).value_or(false)) return;
  context_.record_violation(Promise::kP2, validator.get_name() + " accepted one completion twice");
}

ForgeryChecker::ForgeryChecker(Context& context, Fleet& fleet) : context_(context), fleet_(fleet) {
  context.schedule_randomly(1000, [this] { check_node(fleet_.draw_node()); });
}

void ForgeryChecker::check_node(Node& node) {
  const std::optional<Segment> genuine = request_completion(node, context_.draw_syn());
  for (uint32_t count = 0; genuine && count < kForgeriesPerBurst; ++count) {
    context_.count_event("forgeries presented");
    if (node.test_completion(forge_completion(node, *genuine)).value_or(false)) ++accepted_count_;
  }
  if (accepted_count_ <= kMaxAcceptedForgeries) return;
  context_.record_violation(Promise::kP3,
                            fmt::format("{} of {} forged completions were accepted", accepted_count_,
                                        context_.report.event_counts["forgeries presented"]));
}

Segment ForgeryChecker::forge_completion(const Node& node, Segment completion) {
  const BaseKey& active_key = fleet_.master.get_active_key();
  const int64_t unix_time_ms = node.read_clock().unix_time_ms;
  if (context_.options.defect == Defect::kLeakedSecret) {
    return make_completion_under(active_key, unix_time_ms, context_.draw_syn());
  }
  // Without timestamps only the acknowledgement number has to be right.
  completion.options = {};
  const auto difference = static_cast<uint16_t>(context_.draw_between(1, 0xffff));
  switch (context_.random.draw_below(6)) {
    case 0:
      completion.flow.source_port ^= difference;
      return completion;
    case 1:
      completion.flow.source.words[3] ^= to_wire(difference);
      return completion;
    case 2:
      completion.sequence += difference;
      return completion;
    case 3:
      completion.sequence += difference;
      [[fallthrough]];
    case 4:
      completion.acknowledgement += difference;
      return completion;
    default:  // a cookie that was genuine just over the maximum lifetime of 200 s ago
      return make_completion_under(active_key, unix_time_ms - 200'000 - difference % 1000,
                                   context_.draw_syn());
  }
}

ExpiryChecker::ExpiryChecker(Context& context, Fleet& fleet) : context_(context), fleet_(fleet) {
  context.schedule_periodically(100, [this] {
    for (ReplacedKey& replaced : replaced_keys_) check_node(replaced, fleet_.draw_node());
  });
}

void ExpiryChecker::observe_master_change(const Keyring& previous_master) {
  const Keyring& master = fleet_.master;
  const int64_t now_ms = context_.get_time_ms();
  if (fleet_.has_emergency_since(now_ms)) {
    for (const BaseKey& key : previous_master.keys)
      replaced_keys_.push_back({key, master.generation, 0, now_ms});
  }
  const BaseKey& key = master.keys.front();
  if (!key.expiry_unix_time_ms) return;
  check_expiry_time(*key.expiry_unix_time_ms);
  replaced_keys_.push_back({key, master.generation, *key.expiry_unix_time_ms, now_ms});
  for (Node& node : fleet_.nodes) {
    const int64_t remaining_ms = *key.expiry_unix_time_ms - node.read_clock().unix_time_ms;
    for (const int64_t delay_ms : {remaining_ms - 1, remaining_ms}) {
      context_.schedule_after(std::max<int64_t>(delay_ms, 0), [this, &replaced = replaced_keys_.back(),
                                                               &node] { check_node(replaced, node); });
    }
  }
}

// On every clock, the key must last for 120 to 125 s after the last activation, plus the measurement error.
void ExpiryChecker::check_expiry_time(int64_t expiry_unix_time_ms) {
  const int64_t activation_time_ms =
      std::ranges::max_element(fleet_.nodes, {}, &Node::get_activation_time_ms)->get_activation_time_ms();
  for (const Node& node : fleet_.nodes) {
    const int64_t lifetime_ms =
        expiry_unix_time_ms - node.get_clock_offset_ms() - context_.start_unix_time_ms - activation_time_ms;
    if (kValidityMs <= lifetime_ms && lifetime_ms <= kValidityMs + kMaxClockSkewMs + 2 * kMaxStatusDelayMs)
      continue;
    context_.record_violation(Promise::kP5,
                              fmt::format("on {} the old key expires {} ms after the last activation",
                                          node.get_name(), lifetime_ms));
  }
}

void ExpiryChecker::check_node(ReplacedKey& replaced, Node& node) {
  const int64_t unix_time_ms = node.read_clock().unix_time_ms;
  const std::optional<bool> is_accepted =
      node.test_completion(make_completion_under(replaced.key, unix_time_ms, context_.draw_syn()));
  if (!is_accepted) return;
  const int64_t remaining_ms = replaced.expiry_unix_time_ms - unix_time_ms;
  const bool is_expired = remaining_ms <= 0 && node.get_generation() >= replaced.generation;
  if (is_expired) replaced.expired_nodes.insert(&node);
  const bool must_refuse = is_expired || replaced.expired_nodes.contains(&node);
  // The first reading past the expiry is final.
  const bool may_be_final = node.get_max_unix_time_ms() >= replaced.expiry_unix_time_ms;
  const bool may_have_ended = node.get_clock_step_time_ms() >= replaced.publication_time_ms &&
                              (node.get_generation() > replaced.generation ||
                               (node.get_generation() == replaced.generation && may_be_final));
  const bool must_accept =
      remaining_ms > 0 && !may_have_ended && !fleet_.has_emergency_since(replaced.publication_time_ms);
  if (!must_refuse && !must_accept) return;
  context_.count_event(must_refuse ? "expired keys presented" : "retired keys presented");
  if (*is_accepted == must_accept) return;
  context_.record_violation(Promise::kP5,
                            fmt::format("{} {} the old key {} ms before its expiry", node.get_name(),
                                        *is_accepted ? "accepted" : "refused", remaining_ms));
}

}  // namespace syntick::simulation
