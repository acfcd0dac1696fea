// Which SYNs the loaded XDP program answers, and what it counts. Its clock is the real one, so every limit is
// checked against the time that has elapsed.
#include <gmock/gmock.h>
#include <sys/prctl.h>

#include <thread>

#include "base/clock.hpp"
#include "packet/parse.hpp"
#include "support/known_syns.hpp"
#include "support/probe_segments.hpp"
#include "xdp_program/loaded_program.hpp"

namespace syntick::test {
namespace {

class XdpAdmissionTest : public testing::Test {
 protected:
  Segment draw_syn() { return generator_.draw_syn(generator_.draw_flag()); }

  // Checks that the frame agrees with the outcome that was counted.
  Outcome run_segment(const Segment& segment) {
    const XdpCounters before = program_.get_cpu_state().counters;
    Bytes frame = make_frame(segment);
    const RunResult result = program_.run_frame(frame);
    const uint64_t* counts = program_.get_cpu_state().counters.packets;
    const auto outcome =
        static_cast<Outcome>(std::mismatch(counts, counts + kOutcomeCount, before.packets).first - counts);
    swap_mac_addresses(frame.data());
    EXPECT_EQ(result.action, get_verdict(outcome) == Verdict::kDrop ? XDP_DROP : XDP_TX);
    EXPECT_EQ(result.frame == frame, get_verdict(outcome) == Verdict::kPass);
    return outcome;
  }

  uint64_t get_traffic_count(const Endpoint& service, TrafficKind kind) {
    const auto totals = std::make_unique<TrafficCounts>();
    program_.get_program().add_traffic_counts(*totals);
    return totals->get_count(kServices.find_service(service.address, service.port).index, kind);
  }

  double get_elapsed_s() const { return convert_to_seconds(get_monotonic_ns() - start_ns_); }

  SynGenerator generator_{12};
  LiveKeys keys_ = generator_.draw_keys(kMaxLiveKeys);
  LoadedProgram program_{keys_};
  std::shared_ptr<FilterState> state_ = program_.get_program().get_filter_state();
  int64_t start_ns_ = get_monotonic_ns();
};

TEST_F(XdpAdmissionTest, KeysAreUnusedAfterTheirDeadline) {
  program_.set_lease({{get_boot_time_ms(), keys_}});
  for (uint32_t index = 0; index < 1000; ++index) {
    Bytes frame = make_frame(draw_syn());
    const RunResult result = program_.run_frame(frame);
    swap_mac_addresses(frame.data());
    ASSERT_EQ(result.action, XDP_TX);
    ASSERT_EQ(result.frame, frame);
  }
  EXPECT_EQ(program_.get_cpu_state().counters.bypassed_syns, 1000);
}

TEST_F(XdpAdmissionTest, SynsWithATinyMssPassAtABoundedRate) {
  constexpr uint32_t kSynCount = 50'000;
  for (uint32_t index = 0; index < kSynCount; ++index) {
    Segment syn = draw_syn();
    syn.options.has_mss = true;
    syn.options.mss = 400;
    run_segment(syn);
  }
  const uint64_t passed_count = program_.get_count(Outcome::kSmallMss);
  EXPECT_GE(passed_count, 200);
  EXPECT_LE(passed_count, FilterState::kSmallMssRate * (get_elapsed_s() + 0.11));
  EXPECT_EQ(passed_count + program_.get_count(Outcome::kMssTooSmall), kSynCount);
}

TEST_F(XdpAdmissionTest, PassesTheRepeatsOfKnownSyns) {
  check_known_syns(generator_, keys_.keys[0], *state_,
                   [&](const Segment& segment) { return run_segment(segment); });
}

TEST_F(XdpAdmissionTest, SynsWithoutAReplyUseUpNoCap) {
  for (const FilterPolicy& policy :
       {FilterPolicy{.max_reply_rate = 2000}, {.max_unproven_reply_rate = 2000}}) {
    policy.apply_limits(*state_);
    for (uint32_t round = 0; round < 20; ++round) {
      for (uint32_t index = 0; index < 1000; ++index) {
        Segment syn = draw_syn();
        syn.options.has_mss = true;
        syn.options.mss = 48;
        ASSERT_NE(run_segment(syn), Outcome::kShed);
      }
      ASSERT_EQ(run_segment(draw_syn()), Outcome::kSynAnswered);
    }
  }
}

TEST_F(XdpAdmissionTest, AHandshakeIsCountedOnce) {
  for (uint32_t index = 0; index < 100; ++index) {
    Segment completion = complete_handshake(keys_.keys[index % kMaxLiveKeys], generator_.draw_syn(true));
    for (const uint16_t payload_size : {0, 0, 100}) {
      completion.payload_size = payload_size;
      ASSERT_EQ(run_segment(completion), Outcome::kSegment);
    }
  }
  EXPECT_THAT(program_.get_cpu_state().counters.completions, testing::ElementsAre(100, 200, 0));
  EXPECT_EQ(get_traffic_count(kIpv4Service, TrafficKind::kHandshake), 100);
}

TEST_F(XdpAdmissionTest, TrafficIsCountedByServiceAndKind) {
  struct Case {
    uint8_t flags;
    uint16_t port_offset;
    Outcome outcome;
    TrafficKind kind;
  };
  for (const bool is_ipv4 : {true, false}) {
    for (const Case& test : {Case{kSyn, 0, Outcome::kSynAnswered, TrafficKind::kSyn},
                             {kSyn | kAck, 0, Outcome::kSynAck, TrafficKind::kSynAck},
                             {kRst, 0, Outcome::kSegment, TrafficKind::kRst},
                             {0, 0, Outcome::kBadFlags, TrafficKind::kAck},
                             {kSyn, 1, Outcome::kOtherTraffic, TrafficKind::kOtherPort}}) {
      Segment segment = generator_.draw_syn(is_ipv4);
      segment.flags = kAck;
      run_segment(segment);  // may be a session's, so it has no kind
      segment.flags = test.flags;
      segment.flow.destination_port += test.port_offset;
      EXPECT_EQ(run_segment(segment), test.outcome);
      EXPECT_EQ(get_traffic_count(is_ipv4 ? kIpv4Service : kIpv6Service, test.kind), 1);
    }
  }
}

TEST_F(XdpAdmissionTest, StandbyAnswersFromAFloodsOnsetUntilTheHoldTimeHasPassed) {
  FilterPolicy{.standby_rate = 100, .standby_hold_s = 1}.apply_limits(*state_);
  for (uint32_t index = 0; index < 30; ++index) ASSERT_EQ(run_segment(draw_syn()), Outcome::kStandby);
  for (uint32_t index = 0; index < 5000; ++index) run_segment(draw_syn());
  EXPECT_LE(program_.get_count(Outcome::kStandby), Standby::kMinBurstSize + 100 * get_elapsed_s());
  EXPECT_EQ(program_.get_count(Outcome::kStandby) + program_.get_count(Outcome::kSynAnswered), 5030);

  while (run_segment(draw_syn()) != Outcome::kStandby) {
    ASSERT_LT(get_elapsed_s(), 60);
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
  }
  EXPECT_GE(get_elapsed_s(), 0.99);
}

TEST_F(XdpAdmissionTest, ProvenSourcesComeFirstBeyondTheReplyCap) {
  constexpr uint32_t kCap = 200, kPlayerCount = 40;
  std::vector<Segment> players(kPlayerCount);
  for (Segment& syn : players) {
    syn = draw_syn();
    run_segment(complete_handshake(keys_.keys[0], syn));
    ++syn.sequence;  // the source's next connection
  }
  FilterPolicy{.max_reply_rate = kCap}.apply_limits(*state_);
  const auto send_flood = [&](double duration_s) {
    for (const double end_s = get_elapsed_s() + duration_s; get_elapsed_s() < end_s;)
      run_segment(generator_.draw_syn(true));  // its IPv6 sources would hit the players' /48s
  };
  send_flood(0.5);
  uint32_t answered_count = 0;
  for (const Segment& syn : players) {
    send_flood(0.025);
    answered_count += run_segment(syn) == Outcome::kSynAnswered ? 1 : 0;
  }
  EXPECT_EQ(answered_count, kPlayerCount);
  EXPECT_LE(program_.get_count(Outcome::kSynAnswered), kCap * (get_elapsed_s() + 0.1));
  EXPECT_GT(program_.get_count(Outcome::kShed), program_.get_count(Outcome::kSynAnswered));
}

TEST_F(XdpAdmissionTest, OnlyAnAuthenticProbeOverridesStandbyAndTheReplyCap) {
  ProbeLog& log = program_.get_program().get_probe_log();
  set_probe_key(log);
  uint32_t stamp = 0;
  for (const Outcome usual_outcome : {Outcome::kStandby, Outcome::kShed}) {
    FilterPolicy{.max_reply_rate = 1, .standby_rate = usual_outcome == Outcome::kStandby ? 1000U : 0U}
        .apply_limits(*state_);
    state_->shares.replies.repayment_ns.store(INT64_MAX);
    for (const bool is_ipv4 : {true, false}) {
      const auto run_probe = [&](uint8_t flags, ProbeKind kind) {
        Segment probe = make_probe(generator_.draw_syn(is_ipv4).flow, flags, kind, ++stamp);
        const Outcome outcome = run_segment(probe);
        probe.sequence ^= 8;
        EXPECT_EQ(run_segment(probe), flags == kSyn ? usual_outcome : Outcome::kSegment);
        EXPECT_EQ(log.next_index.load(), stamp);
        return outcome;
      };
      EXPECT_EQ(run_probe(kSyn, ProbeKind::kPath), Outcome::kSynAnswered);
      EXPECT_EQ(run_probe(kSyn, ProbeKind::kServerPath), Outcome::kStandby);
      EXPECT_EQ(run_probe(kAck, ProbeKind::kPath), Outcome::kSegment);
    }
  }
}

// The thread takes the name of a kernel thread, and runs frames without sleeping as that one would.
class XdpOverloadTest : public XdpAdmissionTest {
 protected:
  XdpOverloadTest() { program_.get_cpu_state().is_shedding_enabled = true; }
  ~XdpOverloadTest() override { prctl(PR_SET_NAME, "xdp_program_test"); }

  // Returns the share of SYNs that the CPU then answers.
  uint32_t run_flood(uint32_t syn_count) {
    // An exhausted cap leaves the SYN unchanged, so that the kernel can repeat it.
    state_->shares.max_reply_rate.store(1);
    state_->shares.replies.repayment_ns.store(INT64_MAX);
    program_.run_frame(make_frame(draw_syn()), 0, syn_count);
    const KeyedHash hash = state_->shares.hash;
    state_->shares = {};
    state_->shares.hash = hash;
    return program_.get_cpu_state().shed_state.shedder.get_reply_share();
  }

  // Shedding saves this thread no time, so a flood alone holds the highest share only briefly.
  void saturate_controller() {
    XdpCpuState& cpu = program_.get_cpu_state();
    cpu.overload = {};
    const auto now_ns = static_cast<uint64_t>(get_monotonic_ns());
    // Starts a new sample, so that none ends during the next frames.
    while (!cpu.backlog.time_frame(now_ns)) continue;
    cpu.backlog.finish_sample({});
    while (cpu.overload.get_shed_share(now_ns) < kFullShare)
      cpu.overload.add_sample({now_ns, 100'000, RingState::kBacklogged});
    cpu.jiffies = 0;
  }
};

TEST_F(XdpOverloadTest, NothingIsShedInATaskThatIsNoPollerOrThatSleeps) {
  EXPECT_EQ(run_flood(3'000'000), kFullShare);
  prctl(PR_SET_NAME, "ksoftirqd/0");
  for (uint32_t index = 0; index < 100'000; ++index) {
    ASSERT_EQ(run_segment(draw_syn()), Outcome::kSynAnswered);
    if (index % 500 == 0) sleep_ms(1);
  }
  EXPECT_EQ(program_.get_cpu_state().shed_state.max_shares.get_total(), 0);
}

TEST_F(XdpOverloadTest, ASaturatedCpuShedsOnlyUnprovenSyns) {
  std::vector<Segment> players(20);
  for (Segment& syn : players) {
    syn = generator_.draw_syn(true);
    run_segment(complete_handshake(keys_.keys[0], syn));
    ++syn.sequence;  // the source's next connection
  }
  prctl(PR_SET_NAME, "ksoftirqd/0");
  // Only an overload sets these shares.
  while (program_.get_cpu_state().shed_state.max_shares.get_total() == 0) {
    run_flood(3'000'000);
    ASSERT_LT(get_elapsed_s(), 60);
  }
  uint32_t shed_count = 0;
  for (Segment& player : players) {
    run_flood(100'000);
    saturate_controller();
    EXPECT_EQ(run_segment(player), Outcome::kSynAnswered);
    player.flags = kAck;
    EXPECT_EQ(run_segment(player), Outcome::kSegment);
    for (uint32_t index = 0; index < 10; ++index)
      shed_count += run_segment(generator_.draw_syn(true)) == Outcome::kShed ? 1 : 0;
  }
  EXPECT_GT(shed_count, 5 * players.size());
  EXPECT_EQ(program_.get_program().count_overloaded_cpus(), 1);
}

}  // namespace
}  // namespace syntick::test
