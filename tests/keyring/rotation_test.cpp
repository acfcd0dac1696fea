#include <gmock/gmock.h>

#include "keyring/status_mac.hpp"
#include "support/keyrings.hpp"

namespace syntick::test {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using testing::IsEmpty;

auto match_problem(const std::string& name, const std::string& reason) {
  return AllOf(Field(&NodeProblem::name, name), Field(&NodeProblem::reason, HasSubstr(reason)));
}

// Nodes "0", "1", ... with fixed clock offsets.
class Fleet {
 public:
  Fleet(const Keyring& keyring, std::vector<int64_t> offsets_ms)
      : offsets_ms_(std::move(offsets_ms)), states_(offsets_ms_.size()) {
    for (size_t index = 0; index < states_.size(); ++index) deliver_keyring(index, keyring, kSlotStartMs);
  }

  void deliver_keyring(size_t index, const Keyring& keyring, int64_t time_ms) {
    states_[index].accept_keyring(keyring, read_clock(time_ms, offsets_ms_[index]));
  }
  void restart_node(size_t index) { states_[index] = {}; }

  std::vector<NodeReport> get_reports(const Keyring& master, int64_t time_ms = kSlotStartMs) {
    std::vector<NodeReport> reports;
    for (size_t index = 0; index < states_.size(); ++index) {
      reports.push_back(make_report(std::to_string(index), states_[index], master,
                                    read_clock(time_ms, offsets_ms_[index])));
    }
    return reports;
  }
  std::vector<NodeProblem> find_blockers(const Keyring& master, int64_t time_ms = kSlotStartMs) {
    return find_step_blockers(master, get_reports(master, time_ms));
  }

 private:
  std::vector<int64_t> offsets_ms_;
  std::vector<KeyringState> states_;
};

TEST(Rotation, EachStepWaitsForTheLastNode) {
  Fleet fleet(make_keyring(), {0, 0});
  for (int step_count = 1; step_count <= 4; ++step_count) {
    const Keyring master = make_keyring(step_count);
    fleet.deliver_keyring(0, master, kSlotStartMs);
    EXPECT_THAT(fleet.find_blockers(master), ElementsAre(match_problem("1", "has generation")));
    fleet.deliver_keyring(1, master, kSlotStartMs);
    EXPECT_THAT(find_unconfirmed_nodes(master, fleet.get_reports(master)), IsEmpty());
  }
}

TEST(Rotation, OnlyAMasterCopyThatTheFleetUsesIsPublishedUnattended) {
  Fleet fleet(make_keyring(), {0, 0});
  const auto is_in_use = [&](const Keyring& master) {
    return is_master_in_use(master, fleet.get_reports(master));
  };
  const Keyring staged = make_keyring(1);
  EXPECT_FALSE(is_in_use(staged));
  EXPECT_FALSE(is_in_use(generate_keyring()));
  fleet.deliver_keyring(0, staged, kSlotStartMs);
  EXPECT_TRUE(is_in_use(staged));
  EXPECT_FALSE(is_in_use(make_keyring()));
  EXPECT_FALSE(is_behind_master(staged, fleet.get_reports(staged)[0]));
  EXPECT_TRUE(is_behind_master(staged, fleet.get_reports(staged)[1]));
  fleet.restart_node(0);
  fleet.restart_node(1);
  EXPECT_TRUE(is_in_use(staged));
}

TEST(Rotation, RotationTimeIsTheEarliestReadingAtTheLastActivationPlusTheSkew) {
  Fleet fleet(make_keyring(1), {-2000, 0, 3000});
  const Keyring master = make_keyring(2);
  fleet.deliver_keyring(0, master, kSlotStartMs + 1000);
  fleet.deliver_keyring(2, master, kSlotStartMs + 2000);
  fleet.deliver_keyring(1, master, kSlotStartMs + 9000);
  // Node 0 is in the previous slot, and node 1 is the last whose slot ends.
  EXPECT_THAT(fleet.find_blockers(master, kSlotStartMs + 69'999),
              ElementsAre(match_problem("1", "issues with the previous key")));
  for (const int64_t run_time_ms : {kSlotStartMs + 70'000, kSlotStartMs + 600'000}) {
    EXPECT_THAT(fleet.find_blockers(master, run_time_ms), IsEmpty());
    EXPECT_EQ(compute_rotation_time_ms(master, fleet.get_reports(master, run_time_ms)),
              kSlotStartMs + 70'000 - 2000 + 5000);
  }
}

TEST(Rotation, ActivationWaitsForTheEndOfTheSlotUnlessThePreviousKeyExpires) {
  const auto get_issuer = [](const LiveKeys& keys) { return keys.keys[0].base_key_index; };
  KeyringState state;
  for (const int step_count : {1, 2})
    state.accept_keyring(make_keyring(step_count), read_clock(kSlotStartMs + 1000));
  for (const KeySelection& selection : state.list_future_keys(kSlotStartMs + 30'000, kMaxLeaseDurationMs))
    EXPECT_EQ(get_issuer(selection.keys), selection.end_unix_time_ms <= kSlotStartMs + 70'000 ? 0 : 1);
  KeyringState retired = state;
  retired.accept_keyring(make_keyring(3), read_clock(kSlotStartMs + 2000));
  EXPECT_EQ(get_issuer(retired.get_live_keys(read_clock(kSlotStartMs + 2000))), 1);

  EXPECT_EQ(get_issuer(state.get_live_keys(read_clock(kSlotStartMs + 69'999))), 0);
  EXPECT_EQ(get_issuer(state.get_live_keys(read_clock(kSlotStartMs + 70'000))), 1);
  EXPECT_EQ(get_issuer(state.get_live_keys(read_clock(kSlotStartMs + 71'000, -10'000))), 1);
}

TEST(Rotation, NodesAgreeOnTheKeyDuringASlowDeliveryOfTheActivation) {
  const Keyring staged = make_keyring(1);
  for (const int64_t delivery_ms : {1500, 5000, 30'000, 65'000}) {
    for (int64_t ready_ms = kSlotStartMs; ready_ms < kSlotStartMs + 70'000; ready_ms += 500) {
      const int64_t delay_ms = get_activation_delay_ms(staged.keys.front().parameters, ready_ms, delivery_ms);
      ASSERT_LE(delay_ms, delivery_ms <= kMaxDeliverySpreadMs ? 0 : delivery_ms * 3 / 2);
      const int64_t start_ms = ready_ms + delay_ms;
      const Keyring activated = apply_next_step(staged, {.latest_clock_ms = start_ms});
      KeyringState first_node, last_node;
      for (KeyringState* node : {&first_node, &last_node}) node->accept_keyring(staged, read_clock(start_ms));
      first_node.accept_keyring(activated, read_clock(start_ms));
      for (int64_t time_ms = start_ms; time_ms < start_ms + 150'000; time_ms += 500) {
        if (time_ms == start_ms + delivery_ms) last_node.accept_keyring(activated, read_clock(time_ms));
        ASSERT_EQ(first_node.get_live_keys(read_clock(time_ms)).keys[0].base_key_index,
                  last_node.get_live_keys(read_clock(time_ms)).keys[0].base_key_index)
            << "delivery_ms=" << delivery_ms << " start_ms=" << start_ms << " time_ms=" << time_ms;
      }
    }
  }
}

// Its previous process may have issued old cookies until it ended.
TEST(Rotation, RestartBeforeRetirementCountsAsAnActivation) {
  const Keyring master = make_keyring(2);
  Fleet fleet(master, {0, 0});
  fleet.restart_node(1);
  EXPECT_THAT(fleet.find_blockers(master), ElementsAre(match_problem("1", "has no keyring")));
  fleet.deliver_keyring(1, master, kSlotStartMs + 30'000);
  EXPECT_EQ(compute_rotation_time_ms(master, fleet.get_reports(master, kSlotStartMs + 40'000)),
            kSlotStartMs + 35'000);
}

TEST(Rotation, SlowRepliesNeverShortenTheWindow) {
  const Keyring master = make_keyring(2);
  std::vector<NodeReport> reports = Fleet(master, {0, 5000}).get_reports(master);
  reports[0].reply_time_ms += 300;
  reports[1].request_time_ms -= 200;
  EXPECT_THAT(find_step_blockers(master, reports), IsEmpty());
  EXPECT_GE(compute_rotation_time_ms(master, reports), kSlotStartMs + 5000);
}

TEST(Rotation, NamesOnlyTheClockOutliers) {
  for (int step_count = 0; step_count <= 2; ++step_count) {
    const Keyring master = make_keyring(step_count);
    EXPECT_THAT(Fleet(master, {-2500, 2500, 0}).find_blockers(master), IsEmpty());
    EXPECT_THAT(Fleet(master, {-5001, 0, 0}).find_blockers(master),
                ElementsAre(match_problem("0", "-5.0 s")));
    EXPECT_THAT(Fleet(master, {3'600'000, 0}).find_blockers(master),
                ElementsAre(match_problem("0", "+3600.0 s")));
    EXPECT_THAT(Fleet(master, {60'000, 0, 61'000}).find_blockers(master),
                ElementsAre(match_problem("1", "clock")));
  }
}

TEST(Rotation, PurgeWaitsForTheSlowestClock) {
  const Keyring master = make_keyring(3);
  Fleet fleet(master, {0, -4000});
  EXPECT_THAT(fleet.find_blockers(master, kSlotStartMs + 123'999),
              ElementsAre(match_problem("1", "expires in 1 s")));
  EXPECT_THAT(fleet.find_blockers(master, kSlotStartMs + 124'000), IsEmpty());
}

TEST(Rotation, OldKeyAloneCannotConfirmAStagedKey) {
  const Keyring master = make_keyring(1);
  std::vector<NodeReport> reports = Fleet(master, {0}).get_reports(master);
  reports[0].authenticated_keys = {derive_fingerprint(make_key(1))};
  EXPECT_THAT(find_step_blockers(master, reports), ElementsAre(match_problem("0", "no correct MAC")));
}

TEST(Rotation, EmergencyLeavesOnlyAFreshKeyFromEveryPhase) {
  for (int step_count = 0; step_count <= 3; ++step_count) {
    const Keyring master = replace_all_keys(make_keyring(step_count), make_key(3));
    EXPECT_THAT(master.keys, ElementsAre(make_key(3)));
    Fleet fleet(make_keyring(step_count), {0, 3'600'000});
    fleet.deliver_keyring(1, master, kSlotStartMs);
    EXPECT_THAT(
        find_unconfirmed_nodes(master, fleet.get_reports(master)),
        ElementsAre(match_problem("0", "holds key " + format_fingerprint(derive_fingerprint(make_key(1))))));
  }
}

TEST(StatusMac, CoversTheNonceTheAddressAndTheBody) {
  const std::vector<StatusKey> keys = derive_status_keys(make_keyring(1));
  const std::string header = sign_status(keys, {"aa", "192.0.2.1:9765", "{}"});
  EXPECT_THAT(verify_status(keys, {"aa", "192.0.2.1:9765", "{}"}, header),
              ElementsAre(keys[0].fingerprint, keys[1].fingerprint));
  EXPECT_THAT(verify_status(keys, {"ab", "192.0.2.1:9765", "{}"}, header), IsEmpty());
  EXPECT_THAT(verify_status(keys, {"aa", "192.0.2.2:9765", "{}"}, header), IsEmpty());
  EXPECT_THAT(verify_status(keys, {"aa", "192.0.2.1:9765", "[]"}, header), IsEmpty());
  EXPECT_THAT(verify_status(keys, {"aa", "192.0.2.1:9765", "{}"}, header.substr(0, 80)), IsEmpty());
}

TEST(StatusMac, LeakedKeyCannotAuthenticateItsReplacement) {
  const std::vector<StatusKey> keys = derive_status_keys(replace_all_keys(make_keyring(), make_key(3)));
  const StatusKey relabelled{keys[0].fingerprint, derive_status_key(make_key(1))};
  const StatusMessage message{"aa", "192.0.2.1:9765", "{}"};
  EXPECT_THAT(verify_status(keys, message, sign_status({&relabelled, 1}, message)), IsEmpty());
}

}  // namespace
}  // namespace syntick::test
