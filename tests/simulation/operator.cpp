#include "simulation/operator.hpp"

#include <utility>

namespace syntick::simulation {
namespace {

constexpr int64_t kMeanPollIntervalMs = 700;
constexpr int64_t kUnconfirmed = std::numeric_limits<int64_t>::max();

}  // namespace

Operator::Operator(Context& context, Fleet& fleet)
    : context_(context),
      fleet_(fleet),
      clock_offset_ms_(context.start_unix_time_ms + context.draw_between(-60'000, 60'000)),
      resume_time_ms_(context.draw_between(0, 30'000)) {
  context.schedule_randomly(kMeanPollIntervalMs, [this] { poll_nodes(); });
  if (context.options.seed % 3 != 0) return;
  context.schedule_after(context.draw_between(0, context.options.duration_ms),
                         [this] { rotate_in_emergency(); });
}

void Operator::poll_nodes() {
  if (context_.get_time_ms() < resume_time_ms_) return;
  const Keyring& master = fleet_.master;
  const std::vector<NodeReport> reports = get_reports(fleet_.fetch_statuses(clock_offset_ms_));
  if (fleet_.emergency_end_ms == kUnconfirmed) {
    if (find_unconfirmed_nodes(master, reports).empty()) fleet_.emergency_end_ms = context_.get_time_ms();
    return;
  }
  const RotationStep step = get_next_step(master);
  const Defect defect = context_.options.defect;
  const bool skips_confirmation = defect == Defect::kUnconfirmedSteps && step == RotationStep::kActivate;
  if (!skips_confirmation && !find_step_blockers(master, reports).empty()) return;

  const int64_t error_ms = defect == Defect::kLateExpiry ? 1000 : 0;
  context_.count_event(fmt::format("{} steps", get_name(step)));
  // With even seeds, the keyring names no slot for the activation, like one of an earlier release.
  std::optional<int64_t> latest_clock_ms;
  for (const NodeReport& report : reports) {
    if (context_.options.seed % 2 != 0)
      latest_clock_ms = std::max(latest_clock_ms.value_or(0), report.keyring.unix_time_ms);
  }
  replace_master(
      apply_next_step(master, {.new_key = context_.draw_key(),
                               .rotation_time_ms = compute_rotation_time_ms(master, reports) + error_ms,
                               .latest_clock_ms = latest_clock_ms}));
  // The command is killed and run again later. It keeps no state but the master copy.
  if (!context_.random.draw_bernoulli(0.25)) return;
  resume_time_ms_ = context_.get_time_ms() + context_.draw_between(0, 30'000);
}

void Operator::rotate_in_emergency() {
  context_.count_event("emergency rotations");
  fleet_.emergency_end_ms = kUnconfirmed;
  replace_master(replace_all_keys(fleet_.master, context_.draw_key()));
  fleet_.emergency_generation = fleet_.master.generation;
  // One filter in the path misses it.
  Node& filter = fleet_.draw_filter();
  filter.faults.source_outage_end_ms = context_.get_time_ms() + 15'000;
  if (filter.is_running()) fleet_.router.insert_filter(filter);
}

void Operator::replace_master(Keyring keyring) {
  on_master_change(std::exchange(fleet_.master, std::move(keyring)));
  const int64_t max_delay_ms = context_.draw_between(100, 8000);
  for (Node& node : fleet_.nodes) {
    context_.schedule_after(context_.draw_between(0, max_delay_ms),
                            [&node, master = fleet_.master] { node.publish_keyring(master); });
  }
}

}  // namespace syntick::simulation
