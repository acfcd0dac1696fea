// Players and a flood against one FilterState, SYN by SYN, on a simulated clock.
#pragma once

#include <functional>
#include <queue>

#include "filter/policy.hpp"
#include "support/random_syns.hpp"

namespace syntick::test {

struct ModelSyn {
  Flow flow;
  uint32_t sequence;
};

struct ModelResult {
  double success;     // the share of attempts that got a SYN-ACK within 3 s
  double reply_rate;  // per second
};

class SheddingModel {
 public:
  static constexpr uint32_t kQueueCount = 4;
  static constexpr uint32_t kPlayerCount = 100'000;
  static constexpr double kLoss = 0.002;  // of a SYN or its SYN-ACK

  explicit SheddingModel(const FilterPolicy& policy) : state(make_filter_state(policy, true)) {
    for (KeyedHash* hash : {&state->shares.hash, &state->sources.hash}) {
      for (uint64_t& key : hash->keys) key = engine_();
    }
  }

  // A tenth are IPv6.
  static Address get_player_address(uint32_t index) {
    if (index % 10 == 0) return {{to_wire(0x20010db8), to_wire(index / 10 << 16), 0, index}};
    return {{0, 0, Address::kIpv4Marker, to_wire(0xc6120000 + index)}};
  }

  // Without this, players stay unproven even after they connect.
  void prove_players() {
    has_proven_players_ = true;
    for (uint32_t index = 0; index < kPlayerCount; ++index)
      state->sources.insert_source(state->sources.hash_source(get_player_address(index)));
  }

  ModelSyn draw_syn(const Address& source) {
    return {{source, (source.is_ipv4() ? kIpv4Service : kIpv6Service).address,
             static_cast<uint16_t>(engine_()), 443},
            static_cast<uint32_t>(engine_())};
  }
  ModelSyn draw_random_syn() {
    return draw_syn(
        {{0, 0, Address::kIpv4Marker, to_wire(0xf0000000 | static_cast<uint32_t>(engine_()) >> 5)}});
  }
  // The density of an index is about 1 / index, so the busiest address makes 6% of the attempts.
  ModelSyn draw_player_syn() {
    return draw_syn(get_player_address(static_cast<uint32_t>(std::pow(kPlayerCount, draw_fraction())) - 1));
  }

  // The flood and the players start together. Seven in ten players retransmit once within 3 s, the others
  // twice.
  ModelResult run_flood(double flood_rate, double player_rate, uint32_t duration_s = 5) {
    const uint64_t end_ns = now_ns + duration_s * kSecondNs;
    std::exponential_distribution<double> gap_s(player_rate);
    uint64_t attempt_count = 0;
    for (uint64_t time_ns = now_ns; time_ns < end_ns;
         time_ns += static_cast<uint64_t>(gap_s(engine_) * 1e9)) {
      attempts_.push({time_ns, draw_player_syn(), draw_fraction() < 0.7 ? 2U : 3U});
      ++attempt_count;
    }
    const uint64_t start_ns = now_ns;
    uint64_t success_count = 0;
    uint64_t reply_count = 0;
    for (double flood_count = 0; !attempts_.empty(); now_ns += kStepNs) {
      for (flood_count += flood_rate * kStepNs / 1e9; flood_count >= 1; --flood_count)
        reply_count += admit_syn(draw_flood_syn());
      while (!attempts_.empty() && attempts_.top().time_ns <= now_ns) {
        Attempt attempt = attempts_.top();
        attempts_.pop();
        const bool is_answered = admit_syn(attempt.syn);
        reply_count += is_answered;
        if (is_answered && draw_fraction() >= kLoss) {
          ++success_count;
          if (has_proven_players_) complete_handshake(attempt.syn);
        } else if (--attempt.try_count != 0) {
          attempt.time_ns += static_cast<uint64_t>((1 + 0.06 * draw_fraction()) * 1e9);  // timers run late
          attempts_.push(attempt);
        }
      }
    }
    return {static_cast<double>(success_count) / static_cast<double>(attempt_count),
            static_cast<double>(reply_count) * 1e9 / static_cast<double>(now_ns - start_ns)};
  }

  // A retransmission may reach another queue.
  bool admit_syn(const ModelSyn& syn) {
    QueueShedState& queue = queues_[engine_() % kQueueCount];
    if (is_always_random) state->shares.random_until_ns.store(now_ns + 1);
    state->shares.flush_counts(queue, now_ns);
    queue.set_shed_share(kFullShare - queue_share);
    return state->admit_syn(queue, syn.flow, syn.sequence, now_ns);
  }

  std::shared_ptr<FilterState> state;
  std::function<ModelSyn()> draw_flood_syn = [this] { return draw_random_syn(); };
  uint32_t queue_share = kFullShare;
  bool is_always_random = false;  // the baseline: no staggering
  uint64_t now_ns = 1000 * kSecondNs;

 private:
  static constexpr uint64_t kStepNs = 200'000;

  struct Attempt {
    uint64_t time_ns;
    ModelSyn syn;
    uint32_t try_count;

    bool operator<(const Attempt& other) const { return time_ns > other.time_ns; }
  };

  void complete_handshake(const ModelSyn& syn) {
    state->record_completion({.flow = syn.flow, .acknowledgement = static_cast<uint32_t>(engine_())});
  }

  double draw_fraction() { return std::uniform_real_distribution<double>()(engine_); }

  std::mt19937_64 engine_{1};
  bool has_proven_players_ = false;
  std::priority_queue<Attempt> attempts_;
  QueueShedState queues_[kQueueCount]{};
};

}  // namespace syntick::test
