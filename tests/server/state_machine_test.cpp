// The completion's state machine, as tables of a stage and observations against the next step.
#include "server/bpf/completion/state_machine.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <utility>
#include <vector>

namespace syntick::server {
namespace {

using enum Action;
using Entry = EntryState;
using Method = OpeningMethod;
using Verdict = SynVerdict;

constexpr Stage kOwnStages[] = {Stage::kSynSent, Stage::kTracked, Stage::kTrackedOnInterface,
                                Stage::kPickedUp, Stage::kReversed};
constexpr Stage kArrivalStages[] = {Stage::kArrived, Stage::kRequeued, Stage::kTupleFreed, Stage::kResubmit,
                                    Stage::kWaiting};

struct Row {
  const char* name;
  Stage stage;
  Observations seen;
  Step expected;
};

void check_rows(const std::vector<Row>& rows) {
  for (const Row& row : rows) {
    SCOPED_TRACE(row.name);
    const Step step = decide_next_step(row.stage, row.seen);
    EXPECT_EQ(step.action, row.expected.action);
    EXPECT_EQ(step.new_verdict, row.expected.new_verdict);
    EXPECT_EQ(step.method, row.expected.method);
    EXPECT_EQ(step.prerequisite, row.expected.prerequisite);
  }
}

constexpr Step make_untracked(Action action) {
  return {action, Verdict::kUnknown, Method::kUntracked, kNotrackTable};
}
constexpr Step make_tracked(Action action) {
  return {action, Verdict::kUnknown, Method::kTracked, kZoneTable};
}

TEST(StateMachine, SubmitsOneSynForAHandshake) {
  const auto observe_verdict = [](Verdict verdict, uint32_t age_ms) {
    return Observations{.can_observe_syn = true, .verdict = verdict, .verdict_age_ms = age_ms};
  };
  constexpr Step kSubmission{kSubmitSyn, Verdict::kPending};
  for (const Stage stage : kArrivalStages) {
    check_rows({
        {"new", stage, observe_verdict(Verdict::kUnknown, 0), kSubmission},
        {"another packet's SYN", stage, observe_verdict(Verdict::kPending, 47), {kWait}},
        {"that packet is lost", stage, observe_verdict(Verdict::kPending, 48), kSubmission},
        {"another packet opens", stage, observe_verdict(Verdict::kAccepted, 47), {kWait}},
        {"it is lost", stage, observe_verdict(Verdict::kAccepted, 48), {kOpen, Verdict::kAccepted}},
        {"accepted earlier",
         stage,
         observe_verdict(Verdict::kAcceptedEarlier, 0),
         {kOpen, Verdict::kAccepted}},
        {"accepted late", stage, observe_verdict(Verdict::kAcceptedLate, 0), {kOpen, Verdict::kAccepted}},
        {"accepted long ago", stage, observe_verdict(Verdict::kAcceptedEarlier, 30'000), kSubmission},
        {"just dropped",
         stage,
         observe_verdict(Verdict::kDropped, 899),
         {stage == Stage::kResubmit ? kHoldAsDropped : kDrop}},
        {"dropped earlier", stage, observe_verdict(Verdict::kDropped, 900), kSubmission},
        {"just rejected", stage, observe_verdict(Verdict::kRejected, 899), {kReset}},
        {"rejected earlier", stage, observe_verdict(Verdict::kRejected, 900), kSubmission},
        {"reserved slot", stage, {.can_observe_syn = true, .is_slot_reserved = true}, {kPostpone}},
        {"no observer", stage, {}, {.action = kPostpone, .prerequisite = kObserver}},
        {"no observer, Linux's SYN",
         stage,
         {.verdict = Verdict::kAcceptedEarlier},
         {kOpen, Verdict::kAccepted}},
        {"no observer, forwarded",
         stage,
         {.has_nat = true, .destination = Destination::kOtherHost},
         kSubmission},
        {"NAT, lost entry",
         stage,
         {.has_nat = true, .can_observe_syn = true, .verdict = Verdict::kAcceptedEarlier},
         kSubmission},
        {"NAT, untracked SYN",
         stage,
         {.has_nat = true,
          .has_notrack_table = true,
          .verdict = Verdict::kAcceptedEarlier,
          .is_syn_untracked = true},
         {kOpen, Verdict::kAccepted, Method::kUntracked, kNotrackTable}},
        {"NAT, closed entry",
         stage,
         {.has_nat = true,
          .can_observe_syn = true,
          .verdict = Verdict::kAcceptedEarlier,
          .entry = Entry::kClosed},
         kSubmission},
    });
  }
}

TEST(StateMachine, AppliesTheVerdict) {
  constexpr Stage kStage = Stage::kSynSent;
  check_rows({
      {"accepted", kStage, {.verdict = Verdict::kAccepted}, {kOpen}},
      {"tracked", kStage, {.verdict = Verdict::kAccepted, .entry = Entry::kUnreplied}, {kTrackOnLoopback}},
      {"untracked beside NAT",
       kStage,
       {.has_nat = true, .has_notrack_table = true, .verdict = Verdict::kAccepted},
       make_untracked(kOpen)},
      {"untracked beside a rule on the state",
       kStage,
       {.has_nat = true, .has_notrack_table = true, .verdict = Verdict::kAccepted, .needs_entry = true},
       make_untracked(kOpen)},
      {"untracked, and refused",
       Stage::kReversed,
       {.has_nat = true,
        .has_zone_table = true,
        .has_reversed_entry = true,
        .refused_method = Method::kUntracked},
       make_tracked(kOpen)},
      {"dropped", kStage, {.verdict = Verdict::kPending}, {kHoldAsDropped, Verdict::kDropped}},
      {"rejected", kStage, {.verdict = Verdict::kRejected}, {kReset}},
      {"evicted", kStage, {.can_observe_syn = true}, {kPostpone}},
  });
}

TEST(StateMachine, TriesEachPathToConntrack) {
  check_rows({
      {"loopback works", Stage::kTracked, {.entry = Entry::kReplied}, {kOpen}},
      {"loopback fails", Stage::kTracked, {.entry = Entry::kUnreplied}, {kTrackOnInterface}},
      {"interface works", Stage::kTrackedOnInterface, {.entry = Entry::kReplied}, {kOpen}},
      {"interface fails", Stage::kTrackedOnInterface, {.entry = Entry::kUnreplied}, {kPickUp}},
      {"it fails beside NAT",
       Stage::kTrackedOnInterface,
       {.has_nat = true, .entry = Entry::kUnreplied},
       {.action = kPostpone, .prerequisite = kZoneTable}},
      {"and with the table",
       Stage::kTrackedOnInterface,
       {.has_nat = true, .has_zone_table = true, .entry = Entry::kUnreplied},
       {kPickUp}},
      {"picked up", Stage::kPickedUp, {.entry = Entry::kUnreplied}, {kOpen}},
      {"not picked up beside NAT", Stage::kPickedUp, {.has_nat = true}, {kHoldAsDropped}},
      {"entry is evicted", Stage::kTracked, {}, {kPostpone}},
      {"client has reset it", Stage::kTracked, {.is_aborted = true}, {kDrop}},
  });
}

TEST(StateMachine, SelectsTheOpeningMethodBesideNat) {
  const auto observe_nat = [](Observations seen) {
    seen.has_nat = seen.has_notrack_table = seen.has_zone_table = true;
    seen.entry = Entry::kReplied;
    return seen;
  };
  constexpr Stage kStage = Stage::kTracked;
  check_rows({
      {"default", kStage, observe_nat({}), make_untracked(kOpen)},
      {"no table", kStage, {.has_nat = true, .entry = Entry::kReplied}, make_untracked(kPostpone)},
      {"translated", kStage, observe_nat({.needs_entry = true}), make_tracked(kReverseEntry)},
      {"translated, no table",
       kStage,
       {.has_nat = true, .entry = Entry::kReplied, .needs_entry = true},
       make_tracked(kPostpone)},
      {"not reversible", kStage, observe_nat({.needs_entry = true, .can_reverse_entry = false}),
       make_untracked(kOpen)},
      {"tracked is preferred", kStage, observe_nat({.preferred_method = Method::kTracked}),
       make_tracked(kReverseEntry)},
      {"untracked is preferred", kStage,
       observe_nat({.preferred_method = Method::kUntracked, .needs_entry = true}), make_untracked(kOpen)},
      {"untracked was refused", kStage,
       observe_nat({.preferred_method = Method::kUntracked, .refused_method = Method::kUntracked}),
       make_tracked(kReverseEntry)},
      {"tracked was refused", kStage, observe_nat({.needs_entry = true, .refused_method = Method::kTracked}),
       make_untracked(kOpen)},
      {"an earlier reversed entry", kStage, observe_nat({.needs_entry = true, .has_reversed_entry = true}),
       make_tracked(kReverseEntry)},
      {"reversed", Stage::kReversed, observe_nat({.needs_entry = true, .has_reversed_entry = true}),
       make_tracked(kOpen)},
      {"reversal has failed", Stage::kReversed, observe_nat({.needs_entry = true}),
       make_tracked(kSwitchMethod)},
      {"closed port", kStage, observe_nat({.destination = Destination::kClosedPort}), {kOpen}},
  });
}

TEST(StateMachine, TestsTheHostWithoutASyn) {
  constexpr Observations kPlain{.can_observe_syn = true, .skips_syn = true};
  constexpr Observations kRedirected{.has_nat = true,
                                     .can_observe_syn = true,
                                     .has_zone_table = true,
                                     .skips_syn = true,
                                     .entry = Entry::kReplied,
                                     .needs_entry = true,
                                     .has_reversed_entry = true};
  check_rows({
      {"no observer",
       Stage::kResubmit,
       {.skips_syn = true},
       {.action = kPostpone, .prerequisite = kObserver}},
      {"conntrack, first",
       Stage::kResubmit,
       {.can_observe_syn = true, .skips_syn = true, .entry = Entry::kReplied},
       {kTrackOnLoopback}},
      {"conntrack has missed the ACK",
       Stage::kTracked,
       {.can_observe_syn = true, .skips_syn = true, .entry = Entry::kUnreplied},
       {kPostpone}},
      {"plain, first", Stage::kResubmit, kPlain, {kSubmitKeepalive, Verdict::kPending}},
      {"plain, last", Stage::kSynSent, kPlain, {kOpen}},
      {"redirected, second", Stage::kTracked, kRedirected, make_tracked(kReverseEntry)},
      {"redirected, third",
       Stage::kReversed,
       kRedirected,
       {kSubmitKeepalive, Verdict::kPending, Method::kTracked, kZoneTable}},
      {"redirected, last", Stage::kSynSent, kRedirected, make_tracked(kOpen)},
  });
}

// Calls `check_step` for every stage and every combination of a client's observations.
void enumerate_steps(const auto& check_step) {
  std::vector<Stage> stages(std::begin(kOwnStages), std::end(kOwnStages));
  stages.insert(stages.end(), std::begin(kArrivalStages), std::end(kArrivalStages));
  constexpr uint32_t kAges[] = {0, 100, 1000, 60'000};
  for (uint32_t index = 0;; ++index) {
    uint32_t rest = index;
    const auto take_digit = [&](uint32_t base) { return std::exchange(rest, rest / base) % base; };
    const Observations seen{.has_nat = take_digit(2) != 0,
                            .can_observe_syn = take_digit(2) != 0,
                            .has_notrack_table = take_digit(2) != 0,
                            .has_zone_table = take_digit(2) != 0,
                            .preferred_method = static_cast<Method>(take_digit(3)),
                            .verdict = static_cast<Verdict>(take_digit(8)),
                            .verdict_age_ms = kAges[take_digit(4)],
                            .entry = static_cast<Entry>(take_digit(4)),
                            .needs_entry = take_digit(2) != 0,
                            .can_reverse_entry = take_digit(2) != 0,
                            .has_reversed_entry = take_digit(2) != 0,
                            .refused_method = static_cast<Method>(take_digit(3))};
    if (rest != 0) return;
    for (const Stage stage : stages)
      ASSERT_TRUE(check_step(stage, seen, decide_next_step(stage, seen))) << index;
  }
}

TEST(StateMachine, NeverPassesTheSynStagesWithoutAnAcceptance) {
  enumerate_steps([](Stage stage, const Observations& seen, const Step& step) {
    const bool is_accepted = seen.verdict == Verdict::kAccepted ||
                             seen.verdict == Verdict::kAcceptedEarlier ||
                             seen.verdict == Verdict::kAcceptedLate;
    const bool goes_on =
        step.action == kOpen || step.action == kTrackOnLoopback || step.action == kReverseEntry;
    return !goes_on || is_accepted || (follows_own_segments(stage) && stage != Stage::kSynSent);
  });
}

TEST(StateMachine, NeverActsWithoutItsPrerequisite) {
  enumerate_steps([](Stage, const Observations& seen, const Step& step) {
    if (step.action == kSubmitSyn) return seen.can_observe_syn;
    if (step.action != kOpen) return true;
    if (step.method == Method::kPlain) return !seen.has_nat;
    return step.method == Method::kUntracked ? seen.has_notrack_table
                                             : seen.has_zone_table && seen.has_reversed_entry;
  });
}

// Every chain of stages therefore ends, instead of circling in the backlog.
TEST(StateMachine, NeverReturnsToAnEarlierStage) {
  constexpr Action kActionsByStage[] = {kSubmitSyn, kTrackOnLoopback, kTrackOnInterface, kPickUp,
                                        kReverseEntry};
  enumerate_steps([&](Stage stage, const Observations&, const Step& step) {
    if (!follows_own_segments(stage)) return true;
    const auto stage_index = std::ranges::find(kOwnStages, stage) - std::begin(kOwnStages);
    const auto next_index = std::ranges::find(kActionsByStage, step.action) - std::begin(kActionsByStage);
    return step.action != kWait && next_index > stage_index;
  });
}

}  // namespace
}  // namespace syntick::server
