#include "filter/filter.hpp"

#include <gtest/gtest.h>

#include "base/clock.hpp"
#include "packet/parse.hpp"
#include "responder/classify.hpp"
#include "support/known_syns.hpp"
#include "support/probe_segments.hpp"

namespace syntick::test {
namespace {

constexpr uint8_t kPayload[8] = {};

class FilterTest : public testing::Test {
 protected:
  Outcome process_segment(const Segment& segment) { return process_segments({segment}).outcomes[0]; }

  const BatchResult& process_segments(const std::vector<Segment>& segments) {
    return process_segments(segments, filter_);
  }

  const BatchResult& process_segments(const std::vector<Segment>& segments, Filter& filter) {
    bytes_.assign(segments.size(), {});
    std::vector<PacketView> packets;
    for (size_t index = 0; index < segments.size(); ++index)
      packets.push_back(
          {bytes_[index].data(), write_segment(segments[index], kPayload, bytes_[index].data())});
    return filter.process_batch(packets, keys_);
  }

  uint64_t count_packets(Outcome outcome) const {
    return filter_.get_counters().packets[static_cast<size_t>(outcome)].get();
  }

  uint64_t count_completions(Validation validation) const {
    return filter_.get_counters().completions[static_cast<size_t>(validation)].get();
  }

  SynGenerator generator_{1};
  LiveKeys keys_ = generator_.draw_keys(3);
  std::shared_ptr<FilterState> state_ = make_filter_state();
  Filter filter_{kServices, state_};
  std::vector<std::array<uint8_t, kPacketReadSize>> bytes_;
  Segment syn_ = generator_.draw_syn(true);
};

TEST_F(FilterTest, CountsValidationsAndPassesWhateverTheResult) {
  EXPECT_EQ(process_segment(complete_handshake(keys_.keys[2], syn_)), Outcome::kSegment);
  EXPECT_EQ(process_segment(complete_handshake(generator_.draw_keys(1).keys[0], syn_)), Outcome::kSegment);
  EXPECT_EQ(count_completions(Validation::kValid), 1);
  EXPECT_EQ(count_completions(Validation::kInvalid), 1);
}

TEST_F(FilterTest, SynsWithoutAReplyUseUpNoCap) {
  FilterPolicy{.max_unproven_reply_rate = 2000}.apply_limits(*state_);
  filter_.update_load(kSecondNs, {});
  for (uint32_t index = 0; index < 2000; ++index) {
    Segment syn = generator_.draw_syn(index % 2 == 0);
    if (index % 4 < 2) state_->sources.insert_source(state_->sources.hash_source(syn.flow.source));
    syn.options.has_mss = true;
    syn.options.mss = 48;
    ASSERT_NE(process_segment(syn), Outcome::kShed) << index;
  }
  EXPECT_EQ(process_segment(syn_), Outcome::kSynAnswered);
}

TEST_F(FilterTest, OverloadShedsSynsAndStillLearnsSources) {
  filter_.update_load(1, {.overflow_count = 3});
  EXPECT_EQ(process_segment(syn_), Outcome::kShed);
  EXPECT_EQ(process_segment(complete_handshake(keys_.keys[0], syn_)), Outcome::kSegment);
  EXPECT_EQ(count_completions(Validation::kValid), 1);
  EXPECT_EQ(filter_.get_counters().queue_overflows.get(), 3);

  filter_.update_load(2, {});
  ++syn_.sequence;  // a new connection
  EXPECT_EQ(process_segment(syn_), Outcome::kSynAnswered);
}

TEST(KnownSynTagsTest, NewTagsMissNoInheritedEntryAndRuleOutMostOthers) {
  constexpr uint32_t kCount = 1 << 20;
  const auto state = make_filter_state({}, true);
  KnownSynTags& tags = state->known_syn_tags;
  std::mt19937_64 engine(1);
  const auto draw_hash = [&] { return engine() | KnownSyns::kMaxRepeatCount; };
  std::vector<uint64_t> hashes(kCount / 64);
  for (uint64_t& hash : hashes) state->known_syns.insert_syn(hash = draw_hash());
  for (const uint64_t hash : hashes) ASSERT_TRUE(tags.may_contain_syn(hash));

  for (uint32_t index = 0; index < kCount; ++index) tags.screen_syn(state->known_syns, draw_hash(), 0);
  for (const uint64_t hash : hashes) ASSERT_TRUE(tags.may_contain_syn(hash));

  for (uint32_t index = 0; index < kCount; ++index) {
    const uint64_t hash = draw_hash();
    state->insert_known_syn(hash);
    ASSERT_TRUE(tags.may_contain_syn(hash));
  }
  uint32_t match_count = 0;
  for (uint32_t index = 0; index < kCount; ++index) match_count += tags.may_contain_syn(draw_hash());
  EXPECT_LT(match_count, kCount / 30);
}

TEST_F(FilterTest, EveryInstructionSetFindsTheKnownSynsOfABatch) {
  for (const InstructionSet instruction_set : get_supported_instruction_sets()) {
    // Computed words, since lanes rule out no SYN by the others.
    for (uint64_t index = 0; index < std::size(state_->known_syns.buckets); ++index)
      state_->insert_known_syn(index << (64 - KnownSyns::kBucketBitCount) | KnownSyns::kMaxRepeatCount);
    std::vector<Segment> syns;
    for (uint32_t index = 0; index < 300; ++index) {
      const Segment& syn = syns.emplace_back(generator_.draw_syn(index % 5 != 0));
      if (index % 3 == 0) state_->insert_known_syn(state_->hash_syn(syn.flow, syn.sequence));
    }
    Filter filter(kServices, state_, instruction_set);
    const BatchResult& result = process_segments(syns, filter);
    for (uint32_t index = 0; index < syns.size(); ++index)
      ASSERT_EQ(result.outcomes[index], index % 3 == 0 ? Outcome::kStandby : Outcome::kSynAnswered) << index;
    if (instruction_set != InstructionSet::kScalar) {
      EXPECT_LT(std::count(result.known_flags, result.known_flags + syns.size(), 1), 125);
    }
  }
}

TEST_F(FilterTest, PassesTheRepeatsOfKnownSyns) {
  check_known_syns(generator_, keys_.keys[0], *state_,
                   [&](const Segment& segment) { return process_segment(segment); });
}

TEST_F(FilterTest, PassesRepeatsAtABoundedRate) {
  state_->standby.rate.store(1'000'000'000);
  state_->standby.set_hold(kSecondNs);
  std::vector<std::vector<Segment>> batches(20);
  for (std::vector<Segment>& batch : batches) {
    std::generate_n(std::back_inserter(batch), 500, [&] { return generator_.draw_syn(true); });
    process_segments(batch);
  }
  ASSERT_EQ(count_packets(Outcome::kStandby), 10'000);
  state_->standby.rate.store(0);
  for (const std::vector<Segment>& batch : batches) process_segments(batch);
  EXPECT_EQ(count_packets(Outcome::kStandby) - 10'000,
            KnownSyns::kMaxRepeatRate * KnownSyns::kRepeatBurstNs / kSecondNs);
  EXPECT_EQ(count_packets(Outcome::kSynAnswered), 0);
}

TEST_F(FilterTest, OneConnectionCountsAsOneCompletionOnAnyWorker) {
  for (const bool has_bare_ack : {true, false}) {
    const Segment completion = complete_handshake(keys_.keys[0], generator_.draw_syn(has_bare_ack));
    Segment data = completion;
    data.payload_size = sizeof(kPayload);
    Segment altered = completion;
    altered.acknowledgement ^= 1U << kSequenceTagBits;
    altered.options = {};
    process_segments({has_bare_ack ? completion : data, data, data, altered});
    EXPECT_EQ(state_->record_completion(data), Validation::kInvalid);
  }
  EXPECT_EQ(count_completions(Validation::kValid), 2);
  EXPECT_EQ(count_completions(Validation::kInvalid), 6);
}

TEST_F(FilterTest, BackloggedWorkerValidatesASample) {
  const std::vector segments(500, complete_handshake(keys_.keys[0], syn_));
  for (int64_t time_ms = 0; time_ms < 200; ++time_ms) {
    filter_.update_load(time_ms * kNanosecondsPerMillisecond, {.overflow_count = 1});
    process_segments(segments);
  }
  const uint64_t validated_count =
      count_completions(Validation::kValid) + count_completions(Validation::kInvalid);
  EXPECT_NEAR(validated_count, kValidationLimit.burst_size + 0.2 * kValidationLimit.rate, 500);
  EXPECT_EQ(count_completions(Validation::kSkipped), 200 * segments.size() - validated_count);
}

TEST_F(FilterTest, SheddingChangesOnlyTheOutcomesOfSynsForAService) {
  const auto expected = std::make_unique<BatchResult>();
  filter_.update_load(kNanosecondsPerSecond, {.delay_ns = 5'750'000, .is_drained = false});
  for (int batch = 0; batch < 100; ++batch) {
    bytes_.assign(kMaxBatchSize, {});
    std::vector<PacketView> packets;
    for (auto& bytes : bytes_) {
      const Segment syn = generator_.draw_syn(generator_.draw_flag());
      if (generator_.draw_flag()) state_->sources.insert_source(state_->sources.hash_source(syn.flow.source));
      uint32_t size = write_segment(syn, kPayload, bytes.data());
      if (generator_.draw_flag()) bytes[generator_.draw_below(size)] ^= 1 << generator_.draw_below(8);
      if (generator_.draw_below(20) == 0) size = generator_.draw_below(size);
      packets.push_back({bytes.data(), size});
    }
    Responder(kServices).process_batch(packets, keys_, kMaxBatchSize, *expected);
    const BatchResult& result = filter_.process_batch(packets, keys_);
    for (uint32_t index = 0; index < kMaxBatchSize; ++index) {
      const PacketView packet = packets[index];
      if (Segment syn; result.outcomes[index] == Outcome::kShed) {
        const Outcome outcome = classify_headers(packet.data, packet.data + packet.size, kServices, syn);
        ASSERT_TRUE(outcome == Outcome::kSynAnswered || get_verdict(outcome) == Verdict::kDrop);
        ASSERT_TRUE(outcome != Outcome::kSynAnswered ||
                    result.service_indexes[index] == expected->service_indexes[index]);
      } else if (expected->outcomes[index] != Outcome::kMssTooSmall) {
        ASSERT_EQ(result.outcomes[index], expected->outcomes[index]);
      }
    }
  }
  EXPECT_GT(count_packets(Outcome::kSynAnswered), 20 * kMaxBatchSize);
  EXPECT_GT(count_packets(Outcome::kShed), 20 * kMaxBatchSize);
}

TEST_F(FilterTest, EveryInstructionSetShedsTheSameSynsAndNoneOfAProvenSource) {
  constexpr uint32_t kPlayerInterval = 20;
  bytes_.assign(kMaxBatchSize - 3, {});
  std::vector<PacketView> packets;
  for (auto& bytes : bytes_) {
    const Segment syn = generator_.draw_syn(generator_.draw_flag());
    if (packets.size() % (2 * kPlayerInterval) == 0 && syn.flow.is_ipv4()) {
      state_->sources.insert_network(syn.flow.source);
    } else if (packets.size() % kPlayerInterval == 0) {
      state_->sources.insert_source(state_->sources.hash_source(syn.flow.source));
    }
    packets.push_back({bytes.data(), write_segment(syn, kPayload, bytes.data())});
  }
  std::vector<Outcome> scalar_outcomes;
  for (const InstructionSet instruction_set : get_supported_instruction_sets()) {
    const auto filter = std::make_unique<Filter>(kServices, state_, instruction_set);
    filter->update_load(kNanosecondsPerSecond, {.delay_ns = 5'750'000, .is_drained = false});
    const BatchResult& result = filter->process_batch(packets, keys_);
    const std::vector outcomes(result.outcomes, result.outcomes + packets.size());
    if (instruction_set == InstructionSet::kScalar) scalar_outcomes = outcomes;
    EXPECT_EQ(outcomes, scalar_outcomes) << get_name(instruction_set);
    EXPECT_GT(result.shed_count, packets.size() / 2);
  }
  for (uint32_t index = 0; index < packets.size(); index += kPlayerInterval)
    EXPECT_EQ(scalar_outcomes[index], Outcome::kSynAnswered);
}

TEST_F(FilterTest, AModerateOverloadShedsItsShareAndSparesProvenSources) {
  std::vector<Segment> syns(64);
  for (Segment& syn : syns) syn = generator_.draw_syn(true);
  state_->sources.insert_source(state_->sources.hash_source(syns[0].flow.source));
  uint32_t shed_count = 0;
  for (int64_t time_ms = 1000; time_ms < 1100; ++time_ms) {
    filter_.update_load(time_ms * kNanosecondsPerMillisecond, {.delay_ns = 3'000'000, .is_drained = false});
    const BatchResult& result = process_segments(syns);
    ASSERT_EQ(result.outcomes[0], Outcome::kSynAnswered);
    shed_count += result.shed_count;
  }
  EXPECT_EQ(shed_count, 100 * (syns.size() - 1) / 4);
}

TEST_F(FilterTest, SynsWithASmallMssPassAtABoundedRate) {
  std::vector<Segment> syns = {generator_.draw_syn(true), generator_.draw_syn(false)};
  for (Segment& syn : syns) {
    syn.options.has_mss = true;
    syn.options.mss = get_min_mss(syn.flow.is_ipv4()) - 1;
  }
  syns.resize(20, syns[0]);
  for (int64_t time_ms = 0; time_ms <= 1000; ++time_ms) {
    filter_.update_load(time_ms * kNanosecondsPerMillisecond, {});
    const BatchResult& result = process_segments(syns);
    ASSERT_EQ(result.outcomes[0], Outcome::kSmallMss);
    ASSERT_EQ(result.outcomes[1], Outcome::kSmallMss);
  }
  EXPECT_EQ(count_packets(Outcome::kSmallMss), FilterState::kSmallMssRate * 11 / 10);
  EXPECT_EQ(count_packets(Outcome::kSmallMss) + count_packets(Outcome::kMssTooSmall), 1001 * syns.size());
}

TEST_F(FilterTest, StandbyPassesEverySynUntilAllWorkersTogetherExceedItsRate) {
  FilterPolicy{.standby_rate = 10'000}.apply_limits(*state_);
  std::vector<Segment> segments(100, syn_);
  segments[1].options.mss = 100;
  segments[1].options.has_mss = true;
  segments[2].flags = kAck;
  filter_.update_load(kNanosecondsPerSecond, {});
  const BatchResult& result = process_segments(segments);
  EXPECT_EQ(result.reply_count, 0);
  EXPECT_EQ(result.other_count, 100);
  EXPECT_EQ(count_packets(Outcome::kStandby), 99);
  EXPECT_TRUE(state_->standby.should_pass_syns(250, kSecondNs));
  for (Segment& segment : segments) ++segment.sequence;  // new connections
  EXPECT_EQ(process_segments(segments).reply_count, 98);
}

TEST_F(FilterTest, BeyondTheCapCompletedSourcesGetTheirCorrectReplies) {
  FilterPolicy{.max_reply_rate = 20'000}.apply_limits(*state_);
  constexpr uint32_t kPlayerInterval = 128;
  for (int64_t time_ms = 1000; time_ms < 1300; ++time_ms) {
    filter_.update_load(time_ms * kNanosecondsPerMillisecond, {});
    std::vector<Segment> syns(kMaxBatchSize);
    for (Segment& syn : syns) {
      syn = generator_.draw_syn(generator_.draw_flag());
    }
    for (uint32_t index = kPlayerInterval - 1; index < syns.size(); index += kPlayerInterval) {
      process_segment(complete_handshake(keys_.keys[0], syns[index]));
      ++syns[index].sequence;  // the source's next connection
    }
    const BatchResult& result = process_segments(syns);
    ASSERT_EQ(std::count(result.outcomes, result.outcomes + syns.size(), Outcome::kSynAnswered),
              result.reply_count);
    for (uint32_t index = 0; index < syns.size(); ++index) {
      if (result.outcomes[index] != Outcome::kSynAnswered) {
        ASSERT_TRUE(time_ms < 1020 || (index + 1) % kPlayerInterval != 0) << time_ms;
        continue;
      }
      Segment syn_ack;
      ASSERT_EQ(parse_segment(result.get_reply(index), syn_ack), ParseStatus::kOk);
      ASSERT_EQ(syn_ack.sequence + 1, complete_handshake(keys_.keys[0], syns[index]).acknowledgement);
    }
  }
  EXPECT_NEAR(count_packets(Outcome::kSynAnswered), 6500, 500);
}

TEST_F(FilterTest, OnlyAnAuthenticProbeOverridesStandbyAndShedding) {
  const auto log = std::make_unique<ProbeLog>();
  set_probe_key(*log);
  filter_.set_probe_log(log.get());
  uint32_t stamp = 0;
  for (const Outcome usual_outcome : {Outcome::kSynAnswered, Outcome::kStandby, Outcome::kShed}) {
    state_->standby.rate.store(usual_outcome == Outcome::kStandby ? 1'000'000 : 0);
    filter_.update_load(1, {.overflow_count = usual_outcome == Outcome::kShed ? 1U : 0U});
    for (const bool is_ipv4 : {true, false}) {
      for (const size_t batch_size : {2, 100}) {  // without and with vector lanes
        const auto process_probe = [&](uint8_t flags, ProbeKind kind) {
          const Segment probe = make_probe(generator_.draw_syn(is_ipv4).flow, flags, kind, ++stamp);
          Segment imitation = probe;
          imitation.sequence ^= 8;
          std::vector segments(batch_size, imitation);
          segments[0] = probe;
          const BatchResult& result = process_segments(segments);
          EXPECT_EQ(result.outcomes[1], flags == kSyn ? usual_outcome : Outcome::kSegment);
          EXPECT_EQ(log->next_index.load(), stamp);
          return result.outcomes[0];
        };
        EXPECT_EQ(process_probe(kSyn, ProbeKind::kPath), Outcome::kSynAnswered);
        EXPECT_EQ(process_probe(kSyn, ProbeKind::kServerPath), Outcome::kStandby);
        EXPECT_EQ(process_probe(kAck, ProbeKind::kPath), Outcome::kSegment);
      }
    }
  }
}

TEST_F(FilterTest, CountsTrafficByServiceAndKind) {
  TrafficCounts expected{};
  for (int batch = 0; batch < 50; ++batch) {
    std::vector<Segment> segments(generator_.draw_below(kMaxBatchSize + 1));
    for (Segment& segment : segments) {
      segment = generator_.draw_syn(generator_.draw_flag());
      const uint8_t service_index =
          kServices.find_service(segment.flow.destination, segment.flow.destination_port).index;
      const auto kind = static_cast<TrafficKind>(generator_.draw_below(kTrafficKindCount + 2));
      constexpr uint8_t kFlags[] = {kSyn, 0, kRst | kAck, kSyn | kAck, kSyn, kSyn, kAck, kSyn};
      segment.flags = kFlags[static_cast<size_t>(kind)];
      if (kind == TrafficKind::kOtherPort) segment.flow.destination_port = 22;
      if (kind == TrafficKind::kHandshake) segment = complete_handshake(keys_.keys[0], segment);
      if (static_cast<uint32_t>(kind) < kTrafficKindCount) ++expected.get_count(service_index, kind);
      if (static_cast<uint32_t>(kind) == kTrafficKindCount + 1) segment.flow.destination.words[3] ^= 1U << 31;
    }
    process_segments(segments);
  }
  TrafficCounts totals{};
  filter_.get_counters().traffic.add_to_totals(totals);
  for (uint32_t index = 0; index < kMaxServices; ++index)
    EXPECT_EQ(std::to_array(totals.counts[index]), std::to_array(expected.counts[index])) << index;
}

}  // namespace
}  // namespace syntick::test
