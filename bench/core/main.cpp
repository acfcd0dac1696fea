// SYNs parsed and answered in memory on one core, against bare scalar SipHash-2-4 on the same inputs.
#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <memory>
#include <nlohmann/json.hpp>

#include "common/comparison.hpp"
#include "common/workload.hpp"
#include "filter/filter.hpp"
#include "responder/classify.hpp"

namespace syntick::bench {
namespace {

constexpr double kIpv6Fraction = 0.1;
constexpr uint32_t kInCachePacketCount = 4096;
constexpr uint32_t kRoundCount = 21;
constexpr std::chrono::milliseconds kSampleDuration{40};

LiveKeys make_keys() {
  LiveKeys keys{.keys = {}, .count = kMaxLiveSlots};
  for (uint32_t slot = 0; slot < keys.count; ++slot)
    keys.keys[slot] = {{0x0706050403020100U + slot, 0x0f0e0d0c0b0a0908}, slot, {1460, 16384, 7}, 0};
  return keys;
}

double measure_passes(size_t packet_count, const std::function<void()>& run_pass) {
  using Clock = std::chrono::steady_clock;
  run_pass();
  const Clock::time_point start = Clock::now();
  size_t processed_count = 0;
  for (; Clock::now() - start < kSampleDuration; processed_count += packet_count) run_pass();
  return static_cast<double>(processed_count) / std::chrono::duration<double>(Clock::now() - start).count();
}

// The inputs are packed words of one family at a time, so the baseline has no parsing and no branch to
// predict.
template <bool kIsIpv4>
std::function<void()> make_hash_pass(const Workload& workload) {
  std::vector<SynIdentity<uint32_t, kIsIpv4>> identities;
  for (const Segment& syn : workload.segments) {
    if (syn.flow.is_ipv4() == kIsIpv4) identities.push_back(get_identity<kIsIpv4>(syn.flow, syn.sequence));
  }
  return [identities, key = make_keys().keys[0].hash_key] {
    for (const auto& identity : identities) asm volatile("" : : "r"(hash_identity(key, identity)));
  };
}

std::function<double()> make_hash_measurement(const Workload& workload) {
  return [count = workload.packets.size(), ipv4 = make_hash_pass<true>(workload),
          ipv6 = make_hash_pass<false>(workload)] {
    return measure_passes(count, [&] {
      ipv4();
      ipv6();
    });
  };
}

void check_reply(PacketView packet, const ServiceSet& services, const LiveKeys& keys,
                 const BatchResult& result, uint32_t index) {
  Segment syn;
  Segment syn_ack;
  const bool is_answered = classify_packet(packet, services, syn) == Outcome::kSynAnswered &&
                           make_syn_ack(keys.keys[0], syn, syn_ack);
  uint8_t expected[kMaxHeadersSize];
  if (is_answered != (result.outcomes[index] == Outcome::kSynAnswered) ||
      (is_answered && !std::ranges::equal(std::span(expected, write_segment(syn_ack, nullptr, expected)),
                                          std::span(result.replies[index], result.reply_sizes[index])))) {
    throw std::runtime_error(fmt::format("wrong reply to the SYN with sequence number {}", syn.sequence));
  }
}

// Checks every reply once, outside the timed passes.
std::function<double()> make_measurement(
    const Workload& workload, InstructionSet instruction_set = get_supported_instruction_sets().back()) {
  const Responder responder(workload.services, instruction_set);
  const LiveKeys keys = make_keys();
  const auto result = std::make_shared<BatchResult>();
  const std::span packets(workload.packets);
  for (size_t first = 0; first < packets.size(); first += kMaxBatchSize) {
    responder.process_batch(packets.subspan(first, kMaxBatchSize), keys, kMaxBatchSize, *result);
    for (uint32_t index = 0; index < kMaxBatchSize; ++index)
      check_reply(packets[first + index], workload.services, keys, *result, index);
  }
  return [=] {
    return measure_passes(packets.size(), [&] {
      for (size_t first = 0; first < packets.size(); first += kMaxBatchSize) {
        responder.process_batch(packets.subspan(first, kMaxBatchSize), keys, kMaxBatchSize, *result);
      }
    });
  };
}

// Classifies segments, and validates them against every live slot.
std::function<double()> make_segment_measurement(std::span<const PacketView> packets) {
  return [packets, keys = make_keys(), filter = std::make_shared<Filter>(get_services())] {
    const Counter& invalid = filter->get_counters().completions[static_cast<size_t>(Validation::kInvalid)];
    return measure_passes(packets.size(), [&] {
      const uint64_t expected_count = invalid.get() + packets.size();
      for (size_t first = 0; first < packets.size(); first += kMaxBatchSize)
        filter->process_batch(packets.subspan(first, kMaxBatchSize), keys);
      if (invalid.get() != expected_count)
        throw std::runtime_error("a forged ACK was not counted as invalid");
    });
  };
}

// A whole Filter, on a clock at which the SYNs arrive at `load` times its reply cap; 0 means no cap.
std::function<double()> make_filter_measurement(std::span<const PacketView> packets, double load) {
  constexpr int64_t kSynIntervalNs = 64;
  const auto max_reply_rate = static_cast<uint64_t>(load == 0 ? 0 : 1e9 / kSynIntervalNs / load);
  const auto state = make_filter_state({.max_reply_rate = max_reply_rate}, true);
  return [=, keys = make_keys(), filter = std::make_shared<Filter>(get_services(), state),
          now_ns = int64_t{0}]() mutable {
    return measure_passes(packets.size(), [&] {
      // Other buckets for each pass, because a real flood's sources do not stay in the cache.
      ++state->sources.hash.keys[0];
      for (size_t first = 0; first < packets.size(); first += kMaxBatchSize) {
        filter->update_load(now_ns += kMaxBatchSize * kSynIntervalNs, {});
        filter->process_batch(packets.subspan(first, kMaxBatchSize), keys);
      }
    });
  };
}

void run_benchmark() {
  const Workload ordinary = make_workload(1, kIpv6Fraction);
  // 0.25 MB instead of 4 MB of packets: they stay in the L2 cache, like those that a socket has just
  // delivered.
  Workload in_cache = make_workload(1, kIpv6Fraction);
  in_cache.packets.resize(kInCachePacketCount);
  const Workload ipv4 = make_workload(2, 0);
  const Workload ipv6 = make_workload(3, 1);
  const Workload with_payload = make_workload(4, kIpv6Fraction, use_payload);
  const Workload with_ip_options = add_ip_options(make_workload(8, kIpv6Fraction));
  const Workload forged_acks = make_workload(6, kIpv6Fraction, use_forged_ack);
  const Workload full_size = make_workload(7, kIpv6Fraction, use_full_size_segment);
  const Workload many_services = make_workload(1, kIpv6Fraction, {}, kMaxServices);
  const Workload many_targets = make_workload(1, kIpv6Fraction, {}, kMaxServices, kMaxServices);
  std::vector<Workload> hostile_workloads;
  for (const auto edit_syn : {use_random_options, use_nop_options, use_malformed_options, use_refused_mss}) {
    hostile_workloads.push_back(make_workload(5, kIpv6Fraction, edit_syn));
  }
  std::vector<std::function<double()>> hostile_measurements;
  hostile_measurements.reserve(hostile_workloads.size());
  for (const Workload& workload : hostile_workloads)
    hostile_measurements.push_back(make_measurement(workload));
  const auto measure_worst_layout = [&] {
    double lowest_rate = std::numeric_limits<double>::infinity();
    for (const auto& measure_rate : hostile_measurements) lowest_rate = std::min(lowest_rate, measure_rate());
    return lowest_rate;
  };

  std::vector<Variant> variants = {
      {"scalar_siphash", make_hash_measurement(ordinary)},
      {"ordinary", make_measurement(ordinary)},
      {"ordinary_in_cache", make_measurement(in_cache)},
      {"256_services", make_measurement(many_services)},
      {"256_targets", make_measurement(many_targets)},
      {"hostile", measure_worst_layout},
      {"ipv4_only", make_measurement(ipv4)},
      {"ipv6_only", make_measurement(ipv6)},
      {"with_payload", make_measurement(with_payload)},
      {"with_ip_options", make_measurement(with_ip_options)},
      {"with_ip_options_scalar", make_measurement(with_ip_options, InstructionSet::kScalar)},
      {"filter", make_filter_measurement(ordinary.packets, 0)},
      {"filter_below_cap", make_filter_measurement(ordinary.packets, 0.5)},
      {"filter_staggering", make_filter_measurement(ordinary.packets, 1.3)},
      {"filter_lookups", make_filter_measurement(ordinary.packets, 100)},
      {"forged_acks", make_segment_measurement(forged_acks.packets)},
      {"full_size_in_cache", make_segment_measurement(std::span(full_size.packets).first(kMaxBatchSize))}};
  const std::vector<InstructionSet> instruction_sets = get_supported_instruction_sets();
  for (const InstructionSet slower : std::span(instruction_sets).first(instruction_sets.size() - 1)) {
    variants.push_back({fmt::format("ordinary_{}", get_name(slower)), make_measurement(ordinary, slower)});
  }
  print_settings({{"transport", "in memory"},
                  {"instruction_set", get_name(instruction_sets.back())},
                  {"ipv6_fraction", kIpv6Fraction},
                  {"packets_per_batch", kMaxBatchSize}});
  run_rounds(variants, kRoundCount);
  print_ratio("vs_scalar_siphash", "ordinary", "scalar_siphash", 1.5);
  print_ratio("in_cache_vs_scalar_siphash", "ordinary_in_cache", "scalar_siphash");
  print_ratio("256_services_vs_ordinary", "256_services", "ordinary");
  print_ratio("256_targets_vs_ordinary", "256_targets", "ordinary");
  print_ratio("below_cap_vs_no_cap", "filter_below_cap", "filter", 0.97);
  print_ratio("filter_vs_responder", "filter", "ordinary");
  print_ratio("hostile_vs_ordinary", "hostile", "ordinary", 0.5);
}

}  // namespace
}  // namespace syntick::bench

int main() { syntick::bench::run_benchmark(); }
