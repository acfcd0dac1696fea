// What a filter's limits cost one core, in memory. A transport's own cost for each packet comes on top.
#include <fmt/format.h>

#include <chrono>
#include <memory>
#include <nlohmann/json.hpp>

#include "base/mapped_memory.hpp"
#include "common/comparison.hpp"
#include "common/workload.hpp"
#include "filter/filter.hpp"

namespace syntick::bench {
namespace {

constexpr uint32_t kRoundCount = 9;
constexpr uint32_t kWorkloadCount = 8;  // so that the tables' lines do not stay in the CPU's cache
constexpr uint32_t kLargeCount = 1'000'000;
constexpr int64_t kStartNs = 1000 * kSecondNs;
constexpr int64_t kPacketIntervalNs = 100;
constexpr KeyedHash kHash = {{0x9e37'79b9'7f4a'7c15, 0xbf58'476d'1ce4'e5b9, 0x94d0'49bb'1331'11eb, 1}};

using Traffic = std::shared_ptr<const std::vector<Workload>>;
using SourceDrawer = std::function<Address(lab::Random&, bool is_ipv4)>;

// IPv6 sources form clusters: 4,096 /48s of very different sizes, in 64 /40s.
Address draw_source(lab::Random& random, bool is_ipv4) {
  const uint64_t bits = random.draw_bits();
  if (is_ipv4)
    return {{0, 0, Address::kIpv4Marker, to_wire(0xf000'0000 | static_cast<uint32_t>(bits >> 37))}};
  const uint32_t site = random.draw_below(1 + random.draw_below(4096));
  const uint32_t subnet = site % 64 * 0x0400'0000 + site / 64 * 0x0001'0000 + (bits >> 48);
  return {
      {to_wire(0x2001'0db8), to_wire(subnet), static_cast<uint32_t>(bits), static_cast<uint32_t>(bits >> 8)}};
}

// Of hosts, except that every 16th is a /28 or /64.
std::vector<Prefix> draw_prefixes(uint32_t count, double ipv6_fraction) {
  lab::Random random(count);
  std::vector<Prefix> prefixes(count);
  for (uint32_t index = 0; index < count; ++index) {
    auto& [address, length] =
        prefixes[index] = {draw_source(random, !random.draw_bernoulli(ipv6_fraction)), 128};
    if (index % 16 != 0) continue;
    length = address.is_ipv4() ? 124 : 64;
    address.words[3] &= address.is_ipv4() ? to_wire(~15U) : 0;
    if (!address.is_ipv4()) address.words[2] = 0;
  }
  return prefixes;
}

Traffic make_traffic(double ipv6_fraction, const SynEditor& edit_syn) {
  std::vector<Workload> workloads;
  workloads.reserve(kWorkloadCount);
  for (uint32_t seed = 0; seed < kWorkloadCount; ++seed)
    workloads.push_back(make_workload(seed, ipv6_fraction, edit_syn));
  return std::make_shared<const std::vector<Workload>>(std::move(workloads));
}

void use_random_source(lab::Random& random, Segment& syn, EncodedOptions& /*options*/) {
  syn.flow.source = draw_source(random, syn.flow.is_ipv4());
}

// With `is_uneven`, a few of the prefixes send most SYNs.
Traffic make_listed_traffic(const std::vector<Prefix>& prefixes, bool is_uneven) {
  return make_traffic(0, [&](lab::Random& random, Segment& syn, EncodedOptions&) {
    const uint32_t index = random.draw_below(prefixes.size()) >> (is_uneven ? random.draw_below(20) : 0);
    syn.flow.source = prefixes[index].address;
    if (!syn.flow.source.is_ipv4()) syn.flow.destination = parse_address("2001:db8::1");
  });
}

Traffic make_port_traffic(uint32_t port_count) {
  return make_traffic(0.1, [=](lab::Random& random, Segment& syn, EncodedOptions&) {
    syn.flow.destination_port = static_cast<uint16_t>(500 + random.draw_below(port_count));
  });
}

Limits block_prefixes(const std::vector<Prefix>& prefixes) {
  return {.blocked_sources = std::make_shared<const PrefixSet>(prefixes)};
}

Limits limit_sources(const std::vector<Prefix>& bots) {
  const auto rates = map_prefaulted_object<SourceRates>();
  rates->initialize(SourceRates::kMinRate, kHash);
  for (const Prefix& bot : bots) {
    uint8_t packet[kMaxHeadersSize];
    const uint32_t size = write_segment({.flow = {bot.address, bot.address, 1, 1}}, nullptr, packet);
    for (uint32_t count = 0; count < 2 * SourceRates::kMinBurstSize; ++count)
      rates->count_completion(load_source_key({packet, size}), {.sequence = count}, count, kStartNs);
  }
  return {.source_rates = rates};
}

Limits limit_other_ports() {
  const auto state = map_prefaulted_object<OtherPortState>();
  state->hash = kHash;
  return {.other_ports = state, .other_port_settings = {100'000, {}}};
}

// Checks that between `min_share` and `max_share` of the packets are dropped.
std::function<double()> make_measurement(const Traffic& traffic, const Limits& limits, double min_share = 0,
                                         double max_share = 0.05) {
  const auto updates = std::make_shared<Published<Limits>>();
  updates->store_value(limits);
  const auto filter = std::make_shared<Filter>(get_services(), make_filter_state({}, true));
  const LiveKeys keys{.keys = {{{1, 2}, 0, {1460, 16384, 7}, 0}}, .count = 1};
  return [=, now_ns = kStartNs]() mutable {
    filter->follow_limits(*updates);
    const auto count_drops = [&] {
      uint64_t count = 0;
      for (const Outcome outcome :
           {Outcome::kBlockedSource, Outcome::kSourceLimited, Outcome::kOtherPortLimited})
        count += filter->get_counters().packets[static_cast<size_t>(outcome)].get();
      return static_cast<double>(count);
    };
    if (limits.other_ports) ++limits.other_ports->hash.keys[0];  // makes the flows new
    const double initial_drop_count = count_drops();
    const auto start = std::chrono::steady_clock::now();
    double packet_count = 0;
    for (const Workload& workload : *traffic) {
      for (size_t first = 0; first < workload.packets.size(); first += kMaxBatchSize) {
        filter->update_load(now_ns += kMaxBatchSize * kPacketIntervalNs, {});
        filter->process_batch(std::span(workload.packets).subspan(first, kMaxBatchSize), keys);
        packet_count += kMaxBatchSize;
      }
    }
    const std::chrono::duration<double> duration = std::chrono::steady_clock::now() - start;
    const double share = (count_drops() - initial_drop_count) / packet_count;
    if (share < min_share || share > max_share)
      throw std::runtime_error(
          fmt::format("dropped {} of the packets, not {} to {}", share, min_share, max_share));
    return packet_count / duration.count();
  };
}

void run_benchmark() {
  const std::vector<Prefix> prefixes = draw_prefixes(kLargeCount, 0.1);
  const std::vector<Prefix> ipv6_prefixes = draw_prefixes(kLargeCount, 1);
  const Traffic random = make_traffic(0.1, use_random_source);
  const Traffic ipv6 = make_traffic(1, use_random_source);
  const Traffic listed = make_listed_traffic(prefixes, false);
  const Traffic uneven = make_listed_traffic(prefixes, true);
  const Traffic sprayed = make_port_traffic(65'000);
  const Limits blocked = block_prefixes(prefixes);
  const Limits ipv6_blocked = block_prefixes(ipv6_prefixes);
  const Limits limited = limit_sources(prefixes);
  const std::vector<Variant> variants = {
      {"no_limits", make_measurement(random, {})},
      {"no_limits_ipv6", make_measurement(ipv6, {})},
      {"100_prefixes", make_measurement(random, block_prefixes(draw_prefixes(100, 0.1)))},
      {"million_prefixes", make_measurement(random, blocked)},
      {"million_prefixes_all_blocked", make_measurement(listed, blocked, 1, 1)},
      {"million_prefixes_uneven", make_measurement(uneven, blocked, 1, 1)},
      {"million_ipv6_prefixes", make_measurement(ipv6, ipv6_blocked)},
      {"million_ipv6_prefixes_all_blocked",
       make_measurement(make_listed_traffic(ipv6_prefixes, false), ipv6_blocked, 1, 1)},
      {"rate_without_bots", make_measurement(random, limit_sources({}))},
      {"rate_100_bots", make_measurement(random, limit_sources(draw_prefixes(100, 0.1)))},
      {"rate_million_bots", make_measurement(random, limited)},
      {"rate_million_bots_all_limited", make_measurement(listed, limited, 0.99, 1)},
      {"rate_million_bots_uneven", make_measurement(uneven, limited, 0.99, 1)},
      {"other_ports_unlimited", make_measurement(sprayed, {})},
      {"other_ports_sprayed", make_measurement(sprayed, limit_other_ports(), 0.95, 1)},
      {"one_other_port", make_measurement(make_port_traffic(1), limit_other_ports(), 0.95, 1)}};
  print_settings({{"transport", "in memory"}, {"packets_per_batch", kMaxBatchSize}});
  run_rounds(variants, kRoundCount);
  for (const char* name : {"million_prefixes", "rate_million_bots", "other_ports_sprayed"})
    print_ratio(fmt::format("{}_vs_no_limits", name), name, "no_limits");
}

}  // namespace
}  // namespace syntick::bench

int main() try { syntick::bench::run_benchmark(); } catch (const std::exception& error) {
  fmt::print(stderr, "bench-limits: {}\n", error.what());
  return 1;
}
