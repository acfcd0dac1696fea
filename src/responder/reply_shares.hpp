// Chooses the SYNs to answer when there are more than a filter may or can answer (journal/load-shedding.md).
// Freestanding: also compiled to BPF.
//
// A SYN is selected if its keyed hash lies in a range whose width is its class's share. The range moves by
// its own width each second, so a client that was shed is selected when it retransmits. Token buckets enforce
// the caps while the shares lag, and give what the selected SYNs leave over to the others.
#pragma once

#include "responder/proven_sources.hpp"
#include "responder/shedder.hpp"
#include "responder/token_bucket.hpp"

namespace syntick {

// By SourceClass.
struct ClassAmounts {
  uint64_t amounts[kSourceClassCount];

  SYNTICK_INLINE uint64_t get_total() const { return amounts[0] + amounts[1] + amounts[2]; }
};

// Above this share, a retransmission is enough for most clients, so priority for SYNs that are mostly forged
// would do more harm than good.
inline constexpr uint64_t kMinShareForEquality = kFullShare * 45 / 100;

// Each class's share of its demand, if `budget` replies are divided by priority (journal/proven-sources.md).
// The lower classes keep 3/4 and 1/2 of an equal share. If `is_forged`, the two upper classes complete few
// handshakes, and must not lock everybody else out: all are equal, or unproven sources keep half of `budget`.
SYNTICK_INLINE ClassAmounts divide_budget(const ClassAmounts& demands, uint64_t budget, uint64_t unproven_cap,
                                          bool is_forged) {
  const auto [proven_demand, known_demand, unproven_demand] = demands.amounts;
  const uint64_t equal_share = divide_share(budget, demands.get_total());
  const bool is_equal = is_forged && equal_share >= kMinShareForEquality;
  const uint64_t unproven_half = is_forged && !is_equal ? get_min(unproven_demand, budget / 2) : 0;
  const uint64_t unproven_reserve =
      get_min(get_max(unproven_demand / 2 * (is_equal ? 2 : 1) * equal_share / kFullShare, unproven_half),
              unproven_cap);
  const uint64_t remaining_share = divide_share(budget - unproven_reserve, proven_demand + known_demand);
  const uint64_t known_reserve =
      known_demand / 4 * (is_equal ? 4 : 3) * get_min(equal_share, remaining_share) / kFullShare;
  const uint64_t proven_budget = get_min(proven_demand, budget - known_reserve - unproven_reserve);
  const uint64_t known_budget = get_min(known_demand, budget - proven_budget - unproven_reserve);
  const uint64_t unproven_budget = get_min(budget - proven_budget - known_budget, unproven_cap);
  return {divide_share(proven_budget, proven_demand), divide_share(known_budget, known_demand),
          divide_share(unproven_budget, unproven_demand)};
}

// For one SourceClass, in units of 1 / kFullShare SYNs.
template <class Count>
struct SelectionCounts {
  Count offered;
  Count expected;  // the sum of the shares
  Count selected;
};

struct Selection {
  SourceClass source_class;
  bool is_random;
  uint32_t phase;
  uint32_t share;
  uint32_t max_share;  // with the tokens that are left over
};

// Ascending, like the debt that each may run up in a token bucket.
enum class ReplyPriority : uint8_t { kUnselected, kUnproven, kProven };

// What admitting one SYN has cost.
struct SynCharge {
  uint32_t share;
  SourceClass source_class;
  ReplyPriority priority;
};

// One worker's or CPU's own part of ReplyShares. All zeros is the initial state.
struct QueueShedState {
  uint64_t next_flush_ns;
  uint32_t random_counter;
  SelectionCounts<uint64_t> counts[kSourceClassCount];
  uint32_t reply_tokens[3];     // by ReplyPriority
  uint32_t unproven_tokens[2];  // likewise
  Shedder shedder;
  ClassAmounts demands;     // the offered counts of the last 8 or so flushes
  ClassAmounts max_shares;  // for which the CPU has time; valid while `shedder` is overloaded
  SynCharge last_charge;
  bool has_forged_sources;  // ReplyShares::has_forged_sources(), as of the last flush

  SYNTICK_INLINE void update_load(uint64_t now_ns, const QueueState& queue) {
    shedder.update_load(static_cast<int64_t>(now_ns), queue);
    update_max_shares();
  }

  SYNTICK_INLINE void set_shed_share(uint32_t share) {
    shedder.set_shed_share(share);
    update_max_shares();
  }

  SYNTICK_INLINE void update_max_shares() {
    if (!shedder.is_overloaded()) return;
    ClassAmounts offered = demands;
    offered.amounts[kSourceClassCount - 1] += kFullShare;  // nothing is counted before an overload
    const uint64_t budget = offered.get_total() * shedder.get_reply_share() / kFullShare;
    const bool is_forged = has_forged_sources && shedder.get_reply_share() < kMinShareForEquality;
    max_shares = budget == 0 ? ClassAmounts{} : divide_budget(offered, budget, budget, is_forged);
  }
};

// One for all queues of a node. All zeros, with a random `hash`, is the initial state.
struct ReplyShares {
  static constexpr uint64_t kFlushIntervalNs = kMillisecondNs;
  static constexpr uint64_t kUpdateIntervalNs = 10 * kMillisecondNs;
  static constexpr uint64_t kRandomDurationNs = 10 * kSecondNs;
  // The counts decay with a time constant of 134 ms.
  static constexpr uint32_t kTickShift = 14;
  static constexpr uint64_t kWindowTicks = 1 << 13;
  // Above this share, a retransmission is enough for every client, and lookups would only help an attacker.
  static constexpr uint64_t kMinShareWithoutLookups = kFullShare * 7 / 10;
  static constexpr uint64_t kMaxSynsPerCompletion = 3;
  // The most debt of each ReplyPriority. The shares fall by 1/64 on the way from the first to kHighDebtNs,
  // which keeps room for bursts, and then by half on the way to the second.
  static constexpr uint64_t kUnselectedDebtNs = 12 * kMillisecondNs;
  static constexpr uint64_t kHighDebtNs = 24 * kMillisecondNs;
  static constexpr uint64_t kUnprovenDebtNs = 40 * kMillisecondNs;
  static constexpr uint64_t kProvenDebtNs = 50 * kMillisecondNs;

  struct ClassState {
    SharedWord<uint32_t> shed_share;
    SharedWord<uint32_t> phase;
  };

  SharedWord<uint64_t> max_reply_rate;           // per second; 0 means no limit
  SharedWord<uint64_t> max_unproven_reply_rate;  // likewise
  KeyedHash hash;
  SharedWord<uint64_t> update_ns;
  SharedWord<uint64_t> random_until_ns;
  SharedWord<uint32_t> is_limited;     // the demand exceeds a cap
  SharedWord<uint32_t> needs_lookups;  // implies is_limited
  ClassState classes[kSourceClassCount];
  alignas(64) SelectionCounts<SharedWord<uint64_t>> counts[kSourceClassCount];
  SharedWord<uint64_t> completions;  // of proven and known sources; in the same units
  alignas(64) TokenBucket replies;
  alignas(64) TokenBucket unproven_replies;

  // Call before the functions below, for each batch or SYN; or only when `queue.next_flush_ns` has passed.
  SYNTICK_INLINE void flush_counts(QueueShedState& queue, uint64_t now_ns) {
    if (now_ns < queue.next_flush_ns) return;
    queue.next_flush_ns = now_ns + kFlushIntervalNs;
    SYNTICK_UNROLL
    for (uint32_t index = 0; index < kSourceClassCount; ++index) {
      queue.demands.amounts[index] += queue.counts[index].offered - queue.demands.amounts[index] / 8;
      if (queue.counts[index].offered == 0) continue;
      counts[index].offered.add(queue.counts[index].offered);
      counts[index].expected.add(queue.counts[index].expected);
      counts[index].selected.add(queue.counts[index].selected);
      queue.counts[index] = {};
    }
    queue.has_forged_sources = has_forged_sources();
    const uint64_t previous_ns = update_ns.load();
    if (now_ns >= previous_ns + kUpdateIntervalNs && update_ns.compare_and_swap(previous_ns, now_ns))
      update_shares(get_min((now_ns - previous_ns) >> kTickShift, 16 * kWindowTicks), now_ns);
  }

  SYNTICK_INLINE bool has_cap() const {
    return (max_reply_rate.load() | max_unproven_reply_rate.load()) != 0;
  }

  // While this is false, admit_all_syns() replaces admit_syn().
  SYNTICK_INLINE bool is_selecting(const QueueShedState& queue) const {
    return queue.shedder.is_overloaded() || (is_limited.load() | max_unproven_reply_rate.load()) != 0;
  }

  // While this is false, every source is kUnproven. A burst reaches the unproven cap before `needs_lookups`
  // follows.
  SYNTICK_INLINE bool should_classify_sources(const QueueShedState& queue) const {
    return queue.shedder.is_overloaded() || (needs_lookups.load() | max_unproven_reply_rate.load()) != 0;
  }

  // Returns how many of `count` SYNs may be answered.
  SYNTICK_INLINE uint32_t admit_all_syns(QueueShedState& queue, uint32_t count, uint64_t now_ns) {
    if (!has_cap()) return count;
    queue.last_charge = {kFullShare, SourceClass::kUnproven, ReplyPriority::kUnproven};
    const uint64_t amount = uint64_t{count} * kFullShare;
    add_counts(queue, SourceClass::kUnproven, {amount, amount, amount});
    return take_tokens<ReplyPriority::kUnproven>(queue, count, true, now_ns);
  }

  SYNTICK_INLINE bool admit_syn(QueueShedState& queue, uint64_t source_hash, const Flow& flow,
                                uint32_t sequence, SourceClass source_class, uint64_t now_ns) {
    const Selection selection = get_selection(queue, source_class, now_ns);
    const uint32_t ports = to_wire(uint32_t{flow.source_port} << 16 | flow.destination_port);
    const uint32_t salt = selection.is_random ? queue.random_counter++ : 0;
    const uint32_t draw =
        draw_syn(selection, static_cast<uint32_t>(source_hash) ^ ports, to_wire(sequence) + salt);
    const ReplyPriority priority =
        source_class == SourceClass::kUnproven ? ReplyPriority::kUnproven : ReplyPriority::kProven;
    queue.last_charge = {selection.share, source_class,
                         draw < selection.share ? priority : ReplyPriority::kUnselected};
    if (draw < selection.share) return admit_selected_syns(queue, selection, 1, 1, now_ns) != 0;
    admit_selected_syns(queue, selection, 1, 0, now_ns);
    return draw < selection.max_share && admit_unselected_syns(queue, selection, 1, now_ns) != 0;
  }

  // Undoes the admission of a SYN that then got no reply, so that it uses up no cap.
  SYNTICK_INLINE void refund_syn(QueueShedState& queue, const SynCharge& charge) const {
    const auto [share, source_class, priority] = charge;
    SelectionCounts<uint64_t>& totals = queue.counts[get_class_index(source_class)];
    if (!has_cap() || totals.offered == 0) return;
    totals.offered -= kFullShare;
    totals.expected -= get_min<uint64_t>(totals.expected, share);
    if (priority != ReplyPriority::kUnselected)
      totals.selected -= get_min<uint64_t>(totals.selected, kFullShare);
    const uint32_t index = get_min(static_cast<uint32_t>(priority), 2U);
    if (max_reply_rate.load() != 0) ++queue.reply_tokens[index];
    if (max_unproven_reply_rate.load() != 0 && source_class == SourceClass::kUnproven)
      ++queue.unproven_tokens[index & 1];
  }

  // The steps of admit_syn(), which a batch takes once for each class.

  SYNTICK_INLINE Selection get_selection(const QueueShedState& queue, SourceClass source_class,
                                         uint64_t now_ns) const {
    const ClassState& state = classes[get_class_index(source_class)];
    const auto max_share = static_cast<uint32_t>(
        queue.shedder.is_overloaded() ? queue.max_shares.amounts[get_class_index(source_class)] : kFullShare);
    const uint64_t share = uint64_t{kFullShare - state.shed_share.load()} * max_share / kFullShare;
    return {source_class, now_ns < random_until_ns.load(), state.phase.load(), static_cast<uint32_t>(share),
            max_share};
  }

  // Below kFullShare. The SYN is selected if this is below `selection.share`.
  template <class Word>
  SYNTICK_INLINE Word draw_syn(const Selection& selection, Word flow_hash, Word sequence) const {
    return (hash.hash_words(flow_hash, sequence) + selection.phase) >> 16;
  }

  // These two return how many of the SYNs may be answered.
  SYNTICK_INLINE uint32_t admit_selected_syns(QueueShedState& queue, const Selection& selection,
                                              uint32_t offered_count, uint32_t selected_count,
                                              uint64_t now_ns) {
    add_counts(queue, selection.source_class,
               {uint64_t{offered_count} * kFullShare, uint64_t{offered_count} * selection.share,
                uint64_t{selected_count} * kFullShare});
    if (selected_count == 0) return 0;
    return selection.source_class == SourceClass::kUnproven
               ? take_tokens<ReplyPriority::kUnproven>(queue, selected_count, true, now_ns)
               : take_tokens<ReplyPriority::kProven>(queue, selected_count, false, now_ns);
  }
  SYNTICK_INLINE uint32_t admit_unselected_syns(QueueShedState& queue, const Selection& selection,
                                                uint32_t count, uint64_t now_ns) {
    return take_tokens<ReplyPriority::kUnselected>(queue, count,
                                                   selection.source_class == SourceClass::kUnproven, now_ns);
  }

  // The rest is internal.

  // Whether most SYNs of proven and known sources complete no handshake.
  SYNTICK_INLINE bool has_forged_sources() const {
    return counts[0].offered.load() + counts[1].offered.load() > kMaxSynsPerCompletion * completions.load();
  }

  static SYNTICK_INLINE uint32_t get_class_index(SourceClass source_class) {
    return get_min(static_cast<uint32_t>(source_class), kSourceClassCount - 1);
  }

  static SYNTICK_INLINE void add_counts(QueueShedState& queue, SourceClass source_class,
                                        const SelectionCounts<uint64_t>& amounts) {
    SelectionCounts<uint64_t>& totals = queue.counts[get_class_index(source_class)];
    totals.offered += amounts.offered;
    totals.expected += amounts.expected;
    totals.selected += amounts.selected;
  }

  // Tops up a queue's own `tokens` in batches, so that the queues seldom write to the shared bucket. Returns
  // how many of `count` they cover.
  template <ReplyPriority kPriority>
  static SYNTICK_INLINE uint32_t lease_tokens(TokenBucket& bucket, uint64_t rate, uint32_t& tokens,
                                              uint32_t count, uint64_t now_ns) {
    constexpr auto kIndex = static_cast<uint32_t>(kPriority);
    constexpr uint64_t kMaxDebtNs = kIndex == 0   ? kUnselectedDebtNs
                                    : kIndex == 1 ? kUnprovenDebtNs
                                                  : kProvenDebtNs;
    if (rate == 0) return count;
    if (tokens < count) {
      // At any rate, the priorities are at least a token apart.
      const uint64_t max_debt_ns = rate < 100 ? (3 + kIndex) * kSecondNs / rate : kMaxDebtNs;
      const auto spare_count = static_cast<uint32_t>(get_min<uint64_t>(rate >> 14, 64));
      tokens += bucket.take_available_tokens(count - tokens + spare_count, rate, max_debt_ns, now_ns);
    }
    return get_min(tokens, count);
  }

  template <ReplyPriority kPriority>
  SYNTICK_INLINE uint32_t take_tokens(QueueShedState& queue, uint32_t count, bool is_unproven,
                                      uint64_t now_ns) {
    constexpr auto kIndex = static_cast<uint32_t>(kPriority);
    const uint64_t rate = max_reply_rate.load();
    count = lease_tokens<kPriority>(replies, rate, queue.reply_tokens[kIndex], count, now_ns);
    if constexpr (kPriority != ReplyPriority::kProven) {
      const uint64_t unproven_rate = is_unproven ? max_unproven_reply_rate.load() : 0;
      uint32_t& tokens = queue.unproven_tokens[kIndex];
      count = lease_tokens<kPriority>(unproven_replies, unproven_rate, tokens, count, now_ns);
      if (unproven_rate != 0) tokens -= count;
    }
    if (rate != 0) queue.reply_tokens[kIndex] -= count;
    return count;
  }

  // What `rate` allows in `tick_count` ticks, in the units of SelectionCounts: 2^30 / 10^9 is 1099 / 1024.
  static SYNTICK_INLINE uint64_t get_budget(uint64_t rate, uint64_t tick_count) {
    return rate == 0 ? ~uint64_t{0} : rate * tick_count * 1099 / 1024;
  }

  // Returns the count before the decay.
  static SYNTICK_INLINE uint64_t decay_count(SharedWord<uint64_t>& count, uint64_t elapsed_ticks) {
    const uint64_t value = count.load();
    count.add(-(value * get_min(elapsed_ticks, kWindowTicks) / kWindowTicks));
    return value;
  }

  // Moves the range of class `index`, and decays its counts. Returns its offered count before the decay.
  SYNTICK_INLINE uint64_t advance_class(uint32_t index, uint64_t elapsed_ticks, uint64_t now_ns) {
    const uint64_t offered = decay_count(counts[index].offered, elapsed_ticks);
    const uint64_t expected = decay_count(counts[index].expected, elapsed_ticks);
    const uint64_t selected = decay_count(counts[index].selected, elapsed_ticks);

    const uint64_t share = divide_share(expected, offered);
    const uint64_t speed = get_min<uint64_t>(share, kFullShare / 2);
    const uint64_t step = (speed << 16) * (elapsed_ticks << kTickShift) / kSecondNs;
    classes[index].phase.store(classes[index].phase.load() + static_cast<uint32_t>(step));

    // An attacker who has learnt the range sends only SYNs inside it. From this excess on, a client's two
    // tries would do better with random draws. The second test allows for chance.
    const uint64_t limit = expected + expected * share / (2 * kFullShare);
    const uint64_t excess_count = (get_max(selected, limit) - limit) / kFullShare;
    if (excess_count * excess_count > 16 * (expected / kFullShare + 4))
      random_until_ns.store(now_ns + kRandomDurationNs);
    return offered;
  }

  SYNTICK_INLINE void update_shares(uint64_t elapsed_ticks, uint64_t now_ns) {
    const bool is_forged = has_forged_sources();
    decay_count(completions, elapsed_ticks);
    const ClassAmounts demands{advance_class(0, elapsed_ticks, now_ns),
                               advance_class(1, elapsed_ticks, now_ns),
                               advance_class(2, elapsed_ticks, now_ns)};
    const uint64_t demand = demands.get_total();
    const uint64_t window_ticks = get_max(elapsed_ticks, kWindowTicks);
    const uint64_t budget = get_min(get_budget(max_reply_rate.load(), window_ticks), demand);
    const uint64_t unproven_cap = get_budget(max_unproven_reply_rate.load(), window_ticks);

    const uint64_t equal_share = divide_share(budget, demand);
    const ClassAmounts shares = divide_budget(demands, budget, unproven_cap, is_forged);

    const uint64_t debt_ns = get_max(replies.get_debt_ns(now_ns), unproven_replies.get_debt_ns(now_ns));
    const uint64_t correction = kFullShare - Ramp{kUnselectedDebtNs, kHighDebtNs}.get_share(debt_ns) / 64 -
                                Ramp{kHighDebtNs, kUnprovenDebtNs}.get_share(debt_ns) / 2;
    const auto set_share = [&](uint32_t index, uint64_t share) __attribute__((always_inline)) {
      if (share < kFullShare || index == kSourceClassCount - 1) share = share * correction / kFullShare;
      classes[index].shed_share.store(static_cast<uint32_t>(kFullShare - share));
    };
    set_share(0, shares.amounts[0]);
    set_share(1, shares.amounts[1]);
    set_share(2, shares.amounts[2]);
    const bool is_over_cap = demand > unproven_cap || debt_ns > kHighDebtNs;
    needs_lookups.store(is_over_cap || equal_share < kMinShareWithoutLookups ? 1 : 0);
    is_limited.store(is_over_cap || equal_share < kFullShare ? 1 : 0);
  }
};

}  // namespace syntick
