// The SYN limit against a model of one CPU.
#include "server/syn/syn_limit.hpp"

#include <gtest/gtest.h>

namespace syntick::server {
namespace {

constexpr double kCapacity = 500'000;

struct CpuModel {
  SynLimit controller;
  double limit = 0;
  double received_share = 1;

  // The average of the last half of 100 intervals. `other_load` is in CPUs.
  LoadSample run_flood(double syn_rate, double other_load = 0, double pause_loss_share = 0) {
    constexpr int kStepCount = 50;
    LoadSample average{};
    for (int step = -kStepCount; step < kStepCount; ++step) {
      const double admitted_share = limit == 0 ? 1 : std::min(1.0, limit / (syn_rate * received_share));
      const double load = syn_rate * (admitted_share + (1 - admitted_share) / 3) / kCapacity + other_load;
      received_share = std::min(1 - pause_loss_share, 1 / load);
      const LoadSample sample{.admitted_rate = syn_rate * received_share * admitted_share,
                              .shed_rate = syn_rate * received_share * (1 - admitted_share),
                              .idle_share = std::max(0.0, 1 - load),
                              .loss_share = 1 - received_share};
      limit = controller.update_limit(sample);
      if (step < 0) continue;
      average.admitted_rate += sample.admitted_rate / kStepCount;
      average.shed_rate += sample.shed_rate / kStepCount;
      average.loss_share += sample.loss_share / kStepCount;
    }
    return average;
  }
};

TEST(SynLimit, OverloadCostsSynsInsteadOfOtherPackets) {
  const LoadSample result = CpuModel().run_flood(1.5 * kCapacity);
  EXPECT_LT(result.loss_share, 0.02);
  EXPECT_GT(result.admitted_rate, 0.7 * kCapacity);
}

TEST(SynLimit, AnyFloodLeavesHalfOfTheCapacity) {
  EXPECT_GT(CpuModel().run_flood(20 * kCapacity).admitted_rate, 0.49 * kCapacity);
}

TEST(SynLimit, SheddingEndsWithTheOverload) {
  CpuModel cpu;
  cpu.run_flood(3 * kCapacity);
  EXPECT_EQ(cpu.run_flood(0.8 * kCapacity).shed_rate, 0);
  EXPECT_EQ(cpu.limit, 0);
}

TEST(SynLimit, LossesWithAnotherCauseShedNothing) {
  EXPECT_EQ(CpuModel().run_flood(10'000, 2).shed_rate, 0);
  EXPECT_EQ(CpuModel().run_flood(0.5 * kCapacity, 0, 0.1).shed_rate, 0);
}

TEST(SynLimit, PausesOfABusyCpuShedFewSyns) {
  LoadSample load{.admitted_rate = kCapacity / 2, .shed_rate = 0, .idle_share = 0, .loss_share = 0.05};
  CpuModel cpu;
  double shed_rate_sum = 0;
  for (int step = 0; step < 100; ++step) {
    const double limit = cpu.controller.update_limit(load);
    load.admitted_rate = limit == 0 ? kCapacity / 2 : std::min(limit, kCapacity / 2);
    load.shed_rate = kCapacity / 2 - load.admitted_rate;
    shed_rate_sum += load.shed_rate;
  }
  EXPECT_LT(shed_rate_sum / 100, 0.01 * kCapacity / 2);
  EXPECT_LT(cpu.run_flood(1.5 * kCapacity).loss_share, 0.02);
}

TEST(SynLimit, OnlyLossesBeyondTheStolenTimeShedSyns) {
  SynLimit controller;
  LoadSample load{.admitted_rate = kCapacity / 2,
                  .shed_rate = 0,
                  .idle_share = 0,
                  .loss_share = 0.25,
                  .stolen_share = 0.25};
  for (int step = 0; step < 10; ++step) EXPECT_EQ(controller.update_limit(load), 0);
  load.loss_share = 0.4;
  controller.update_limit(load);
  EXPECT_GT(controller.update_limit(load), 0);
}

}  // namespace
}  // namespace syntick::server
