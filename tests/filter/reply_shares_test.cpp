// Who gets in beyond a filter's reply budget.
#include <gtest/gtest.h>

#include <iostream>

#include "filter/shedding_model.hpp"

namespace syntick::test {
namespace {

constexpr uint64_t kBudget = 20'000;
constexpr double kPlayerRate = 2000;

// `load` is the rate of first SYNs, forged and real, as a multiple of the budget.
ModelResult run_load(SheddingModel& model, double load, uint32_t duration_s = 5) {
  const ModelResult result = model.run_flood(load * kBudget - kPlayerRate, kPlayerRate, duration_s);
  std::cout << load << " times the budget: success " << result.success << ", " << result.reply_rate
            << " replies/s\n";
  return result;
}

double measure_random_shedding(double load) {
  SheddingModel model({.max_reply_rate = kBudget});
  model.is_always_random = true;
  return run_load(model, load).success;
}

TEST(ReplyShares, ShedsNothingBelowTheBudget) {
  SheddingModel model({.max_reply_rate = kBudget});
  for (uint32_t index = 0; index < 5 * kBudget; ++index, model.now_ns += kSecondNs / kBudget * 10 / 9)
    ASSERT_TRUE(model.admit_syn(model.draw_random_syn())) << index;
  EXPECT_FALSE(model.state->shares.is_selecting({}));
}

TEST(ReplyShares, HoldsTheMaximumReplyRate) {
  for (const uint64_t rate : {10, 1000, 100'000}) {
    for (const double load : {1.5, 5.0}) {
      const auto budget = static_cast<double>(rate);
      const double reply_rate =
          SheddingModel({.max_reply_rate = rate}).run_flood(load * budget, 5, 10).reply_rate;
      EXPECT_NEAR(reply_rate, budget, (rate == 10 ? 0.05 : 0.01) * budget) << load;
    }
  }
}

TEST(ReplyShares, RetransmissionsOfUnprovenPlayersAreFavoured) {
  for (const auto& [load, min_success] : {std::pair{1.3, 0.999}, {2.0, 0.98}}) {
    SheddingModel model({.max_reply_rate = 5 * kBudget});
    EXPECT_GE(model.run_flood(load * 5 * kBudget - kPlayerRate, kPlayerRate, 20).success, min_success)
        << load;
  }
  EXPECT_LT(measure_random_shedding(2), 0.8);
}

TEST(ReplyShares, SheddingForLackOfCpuTimeIsStaggeredToo) {
  SheddingModel model({});
  model.queue_share = kFullShare / 2;
  const ModelResult result = run_load(model, 2);
  EXPECT_GE(result.success, 0.98);
  EXPECT_NEAR(result.reply_rate, kBudget, 0.05 * kBudget);
}

TEST(ReplyShares, AttackerWhoKnowsTheRangeGainsNothingOverRandomShedding) {
  for (const double load : {2.0, 10.0}) {
    SheddingModel model({.max_reply_rate = kBudget});
    // This attacker reads the secret: it asks a copy of the state which SYNs are selected.
    model.draw_flood_syn = [&model] {
      for (ReplyShares shares = model.state->shares;;) {
        shares.random_until_ns.store(0);
        QueueShedState queue{};
        const ModelSyn syn = model.draw_random_syn();
        shares.admit_syn(queue, model.state->sources.hash_source(syn.flow.source), syn.flow, syn.sequence,
                         SourceClass::kUnproven, model.now_ns);
        if (queue.counts[kSourceClassCount - 1].selected != 0) return syn;
      }
    };
    EXPECT_GE(run_load(model, load).success, measure_random_shedding(load) - 0.015) << load;
  }
}

TEST(ReplyShares, ProvenPlayersGetInAtAnyLoad) {
  for (const double load : {2.0, 10.0, 100.0}) {
    SheddingModel model({.max_reply_rate = kBudget});
    model.prove_players();
    const ModelResult result = run_load(model, load, 3);
    EXPECT_GE(result.success, 0.999) << load;
    EXPECT_LE(result.reply_rate, 1.02 * kBudget);
  }
}

TEST(ReplyShares, SlightLackOfCpuTimeCostsProvenPlayersLittle) {
  SheddingModel model({.max_reply_rate = kBudget});
  model.prove_players();
  model.queue_share = kFullShare * 9 / 10;
  EXPECT_GE(run_load(model, 10, 3).success, 0.99);
}

TEST(ReplyShares, WithoutACapProvenPlayersComeFirstForCpuTime) {
  for (const double load : {2.0, 5.0}) {
    SheddingModel model({});
    model.prove_players();
    model.queue_share = static_cast<uint32_t>(kFullShare / load);
    const ModelResult result = run_load(model, load, 3);
    EXPECT_GE(result.success, 0.999) << load;
    EXPECT_NEAR(result.reply_rate, kBudget, 0.05 * kBudget);
  }
}

TEST(ReplyShares, FloodFromProvenAddressesIsShedForCpuTimeToo) {
  SheddingModel model({});
  model.prove_players();
  model.queue_share = kFullShare / 5;
  model.draw_flood_syn = [&model, index = 0U]() mutable {
    return model.draw_syn(SheddingModel::get_player_address(++index % SheddingModel::kPlayerCount));
  };
  EXPECT_NEAR(run_load(model, 5, 3).reply_rate, kBudget, 0.05 * kBudget);
}

TEST(ReplyShares, FloodFromPlayersAddressesLeavesMostOfRandomSheddingsSuccess) {
  for (const double load : {2.0, 10.0}) {
    const double random_success = measure_random_shedding(load);
    for (const std::string_view attack : {"like the players", "uniform", "idle players", "alternating"}) {
      SCOPED_TRACE(attack);
      SheddingModel model({.max_reply_rate = kBudget});
      model.prove_players();
      model.draw_flood_syn = [&model, attack, index = 0U]() mutable {
        if (attack == "like the players") return model.draw_player_syn();
        if (attack == "alternating" && model.now_ns / (10 * kMillisecondNs) % 2 == 0)
          return model.draw_random_syn();
        const uint32_t first = attack == "idle players" ? SheddingModel::kPlayerCount / 2 : 0;
        return model.draw_syn(
            SheddingModel::get_player_address(first + ++index % (SheddingModel::kPlayerCount - first)));
      };
      EXPECT_GE(run_load(model, load, 3).success, load == 2 ? 0.95 : 0.7 * random_success) << load;
    }
  }
}

TEST(ReplyShares, FloodFromProvenAddressesLeavesOthersHalfOfTheReplies) {
  constexpr uint32_t kLoad = 10;
  for (const bool has_cap : {true, false}) {
    SheddingModel model({.max_reply_rate = has_cap ? kBudget : 0});
    model.prove_players();
    if (!has_cap) model.queue_share = kFullShare / kLoad;
    uint32_t reply_counts[2] = {};  // indexed by is_proven
    for (uint32_t index = 0; index < 3 * kLoad * kBudget; ++index) {
      model.now_ns += kSecondNs / (kLoad * kBudget);
      const bool is_proven = index % 11 != 0;
      reply_counts[is_proven] += model.admit_syn(
          is_proven ? model.draw_syn(SheddingModel::get_player_address(index % SheddingModel::kPlayerCount))
                    : model.draw_random_syn());
    }
    for (const uint32_t count : reply_counts) EXPECT_NEAR(count, 1.5 * kBudget, 0.15 * kBudget) << has_cap;
  }
}

TEST(ReplyShares, ProvenPlayersWhoCompleteTheirHandshakesMayTakeMoreThanHalf) {
  constexpr auto kCap = static_cast<uint64_t>(2.5 * kPlayerRate);
  SheddingModel model({.max_reply_rate = kCap});
  model.prove_players();
  model.run_flood(0, kPlayerRate, 1);
  EXPECT_GE(model.run_flood(10 * kCap, 0.55 * kCap, 5).success, 0.95);
}

TEST(ReplyShares, ReplayedCompletionsGainNothing) {
  SheddingModel model({.max_reply_rate = kBudget});
  model.prove_players();
  const ModelSyn attacker = model.draw_random_syn();
  model.draw_flood_syn = [&, count = 0U]() mutable {
    model.state->record_completion({.flow = attacker.flow, .acknowledgement = ++count % 1000});
    return model.draw_syn(attacker.flow.source);
  };
  EXPECT_GE(run_load(model, 10, 3).success, 0.999);
}

TEST(ReplyShares, CapOnUnprovenSourcesCutsReflectionAndSparesProvenPlayers) {
  for (const uint64_t max_reply_rate : {uint64_t{0}, 100 * kBudget}) {
    SheddingModel model({.max_reply_rate = max_reply_rate, .max_unproven_reply_rate = kBudget / 2});
    model.prove_players();
    const ModelResult result = run_load(model, 50, 3);
    EXPECT_GE(result.success, 0.999);
    EXPECT_LE(result.reply_rate, 0.5 * kBudget + 1.1 * kPlayerRate);
    EXPECT_GE(result.reply_rate, 0.5 * kBudget);
  }
}

TEST(ReplyShares, CapOnUnprovenSourcesSparesABurstOfProvenOnes) {
  const auto state = make_filter_state({.max_unproven_reply_rate = 1000});
  QueueShedState queue{};
  for (uint32_t index = 0; index < 200; ++index) {
    const Address source{{0, 0, Address::kIpv4Marker, to_wire(0xf0000000 + index)}};
    state->sources.insert_source(state->sources.hash_source(source));
    state->shares.flush_counts(queue, kSecondNs);
    ASSERT_TRUE(state->admit_syn(queue, {source, {}, 1024, 443}, index, kSecondNs)) << index;
  }
}

TEST(ReplyShares, FullServiceReturnsWhenTheFloodEnds) {
  SheddingModel model({.max_reply_rate = kBudget});
  model.run_flood(50 * kBudget, 1, 1);
  model.now_ns += 50 * kMillisecondNs;
  for (uint32_t index = 0; index < 2 * kPlayerRate; ++index, model.now_ns += kSecondNs / 2000)
    ASSERT_TRUE(model.admit_syn(model.draw_random_syn())) << index;
  EXPECT_FALSE(model.state->shares.is_selecting({}));
}

}  // namespace
}  // namespace syntick::test
