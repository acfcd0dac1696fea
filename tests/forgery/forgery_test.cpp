// Counts the forgery bound by running every guess through the production validator.
#include <gtest/gtest.h>

#include <future>
#include <iostream>

#include "keyring/derive.hpp"
#include "keyring/state.hpp"
#include "support/random_syns.hpp"

namespace syntick::test {
namespace {

constexpr uint64_t kGuessCount = uint64_t{1} << 32;
constexpr ClockReading kNow = {.unix_time_ms = 1'800'000'012'345, .monotonic_ms = 0};

Keyring make_keyring(uint32_t key_count) {
  Keyring keyring{.fleet_id = "forgery", .generation = 1, .keys = {{.secret = {1}}}};
  if (key_count == 2) keyring.keys.push_back({.secret = {2}, .role = KeyRole::kStaged});
  return keyring;
}

LiveKeys get_live_keys(const Keyring& keyring) {
  KeyringState state;
  state.accept_keyring(keyring, kNow);
  return state.get_live_keys(kNow);
}

// How many of the completions make_guess(0) to make_guess(2^32 - 1) validate.
template <class GuessMaker>
uint64_t count_accepted(const LiveKeys& keys, const GuessMaker& make_guess) {
  constexpr uint64_t kTaskCount = 64;
  std::vector<std::future<uint64_t>> tasks;
  for (uint64_t task = 0; task < kTaskCount; ++task) {
    tasks.push_back(std::async(std::launch::async, [&, task] {
      uint64_t count = 0;
      Handshake handshake;
      for (uint64_t index = task; index < kGuessCount; index += kTaskCount) {
        count += validate_completion(keys, make_guess(static_cast<uint32_t>(index)), handshake) ? 1 : 0;
      }
      return count;
    }));
  }
  uint64_t accepted_count = 0;
  for (std::future<uint64_t>& task : tasks) accepted_count += task.get();
  std::cout << accepted_count << " of 2^32 guesses were accepted with " << keys.count << " live slot keys\n";
  return accepted_count;
}

TEST(Forgery, AcceptedAcknowledgementsAreSlotsTimesKeysTimesProfiles) {
  SynGenerator generator(1);
  for (const auto& [key_count, is_ipv4] : {std::pair{1U, true}, {2U, true}, {2U, false}}) {
    const LiveKeys keys = get_live_keys(make_keyring(key_count));
    Segment completion = generator.draw_syn(is_ipv4);
    completion.flags = kAck;
    completion.options = {};  // a forger omits the timestamp, which would add 20 bits to guess
    const uint64_t accepted_count = count_accepted(keys, [&completion](uint32_t acknowledgement) {
      Segment guess = completion;
      guess.acknowledgement = acknowledgement;
      return guess;
    });
    EXPECT_EQ(accepted_count, 3 * key_count * kProfileCount);
    EXPECT_LE(accepted_count, 192U);
  }
}

// Each guess targets a new SYN and is derived from genuine cookies for related ones.
TEST(Forgery, NeighbouringCookiesDoNotHelp) {
  const Keyring keyring = make_keyring(2);
  const LiveKeys keys = get_live_keys(keyring);
  const int64_t first_live_slot = get_first_live_slot(keyring.keys[0].parameters, kNow.unix_time_ms);
  SlotKey expired_keys[2] = {keys.keys[0], keys.keys[0]};
  expired_keys[0].hash_key = derive_slot_key(keyring.keys[0], first_live_slot - 1);
  expired_keys[1].hash_key = derive_slot_key(keyring.keys[0], first_live_slot - 2);
  Segment first_syn = SynGenerator(2).draw_syn(true);
  first_syn.options = {};

  const uint64_t accepted_count = count_accepted(keys, [&](uint32_t index) {
    Segment target = first_syn;
    target.sequence = index;
    const auto get_cookie = [&target](const SlotKey& key, uint32_t address_bit, uint16_t port_bit,
                                      uint32_t step) {
      Segment syn = target;
      syn.flow.source.words[3] ^= to_wire(address_bit);
      syn.flow.source_port ^= port_bit;
      syn.sequence += step;
      return complete_handshake(key, syn).acknowledgement - 1;
    };
    const SlotKey& key = keys.keys[0];
    const auto guess_cookie = [&] {
      switch (index % 8) {
        case 0:
          return get_cookie(key, 1, 0, 0);
        case 1:
          return get_cookie(key, 0, 1, 0);
        case 2:
          return get_cookie(key, 0, 0, 1);
        case 3:
          return get_cookie(key, 0, 0, 1) - 1;  // would pass if the sequence number were added
        case 4:
          return get_cookie(key, 1, 0, 0) ^ get_cookie(key, 0, 1, 0) ^ get_cookie(key, 1, 1, 0);
        case 5:
          return get_cookie(expired_keys[0], 0, 0, 0);
        case 6:
          return get_cookie(expired_keys[0], 0, 0, 0) + (1U << 24);  // would pass with a slot field
        default:
          return 2 * get_cookie(expired_keys[0], 0, 0, 0) - get_cookie(expired_keys[1], 0, 0, 0);
      }
    };
    return Segment{
        .flow = target.flow, .sequence = index + 1, .acknowledgement = guess_cookie() + 1, .flags = kAck};
  });
  EXPECT_GT(accepted_count, 0U);
  EXPECT_LE(accepted_count, kGuessCount >> 24);
}

}  // namespace
}  // namespace syntick::test
