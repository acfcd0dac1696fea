#include "fleet/reports/composition_counter.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <functional>
#include <ranges>

#include <fmt/format.h>

#include "base/services.hpp"
#include "packet/parse.hpp"
#include "packet/traffic.hpp"

namespace syntick {
namespace {

constexpr size_t kMaxListedShareCount = 10;
constexpr size_t kMaxWeightCount = 16'384;
// A prefix with less is counted in the next shorter one.
constexpr double kMinPrefixShare = 0.05;

// In the 128-bit form, longest first.
std::array<uint32_t, 4> get_prefix_lengths(const Address& address) {
  return address.is_ipv4() ? std::array{128U, 120U, 112U, 104U} : std::array{128U, 64U, 48U, 32U};
}

// `length` is a multiple of 8.
std::string format_masked_prefix(Address address, uint32_t length) {
  auto* bytes = reinterpret_cast<uint8_t*>(address.words);
  std::fill(bytes + length / 8, bytes + sizeof(address.words), 0);
  return format_prefix({address, length});
}

// The kinds of the options in their order, as in "mss,sack,ts,nop,ws".
std::string format_syn_layout(std::span<const uint8_t> options) {
  static const std::map<uint8_t, std::string> kNames = {{kOptionEnd, "eol"},
                                                        {kOptionNop, "nop"},
                                                        {kOptionMss, "mss"},
                                                        {kOptionWindowScale, "ws"},
                                                        {kOptionSackPermitted, "sack"},
                                                        {kOptionTimestamps, "ts"}};
  TcpOptions values;
  if (parse_tcp_options(options.data(), options.size(), values) != ParseStatus::kOk) return "malformed";
  std::vector<std::string> names;
  for (size_t offset = 0; offset < options.size();) {
    const uint8_t kind = options[offset];
    names.push_back(kNames.contains(kind) ? kNames.at(kind) : std::to_string(kind));
    offset += kind == kOptionEnd ? options.size() : kind == kOptionNop ? 1 : options[offset + 1];
  }
  return names.empty() ? "none" : fmt::to_string(fmt::join(names, ","));
}

// Forged headers can differ in every packet, so a full table loses its lighter half.
void add_weight(std::map<std::string, double>& weights, const std::string& name, double weight) {
  weights[name] += weight;
  if (weights.size() < kMaxWeightCount) return;
  std::vector<double> values;
  std::ranges::copy(weights | std::views::values, std::back_inserter(values));
  std::ranges::nth_element(values, values.begin() + kMaxWeightCount / 2);
  std::erase_if(weights, [&](const auto& entry) { return entry.second <= values[kMaxWeightCount / 2]; });
}

using FloodTarget = std::pair<TrafficKind, Service>;

std::vector<FloodTarget> list_targets(std::span<const FloodComponent> components) {
  std::vector<FloodTarget> targets;
  for (const FloodComponent& component : components) {
    const auto kind =
        static_cast<TrafficKind>(std::ranges::find(kTrafficKindNames, component.kind) - kTrafficKindNames);
    targets.push_back(kind == TrafficKind::kOtherPort
                          ? FloodTarget{TrafficKind::kSyn, {parse_address(component.service), 1, UINT16_MAX}}
                          : FloodTarget{kind, parse_service(component.service)});
  }
  return targets;
}

}  // namespace

CompositionCounter::CompositionCounter(const FloodComposition& composition)
    : sample_count_(composition.sample_count), packet_count_(composition.packet_count) {
  const auto total = static_cast<double>(packet_count_);
  for (const auto& [name, share] : composition.ports) ports_[name] = share * total;
  for (const auto& [name, share] : composition.syn_layouts) layouts_[name] = share * total;
  for (const auto& [name, share] : composition.source_prefixes) add_source(parse_prefix(name), share * total);
}

void CompositionCounter::add_samples(std::span<const PacketSample> samples,
                                     std::span<const FloodComponent> components) {
  const std::vector<FloodTarget> targets = list_targets(components);
  for (const PacketSample& sample : samples) {
    const uint8_t* end = sample.bytes + sample.header_size;
    IpHeader header;
    Segment segment;
    if (parse_ip_header(sample.bytes, end, header) != ParseStatus::kOk || header.protocol != kProtocolTcp ||
        header.header_size > sample.header_size ||
        parse_tcp_header(sample.bytes + header.header_size, end, header, segment) != ParseStatus::kOk)
      continue;
    const Flow& flow = segment.flow;
    const TrafficKind kind = get_traffic_kind(segment.flags);
    if (std::ranges::none_of(targets, [&](const FloodTarget& target) {
          return target.first == kind && target.second.address == flow.destination &&
                 target.second.has_port(flow.destination_port);
        }))
      continue;
    ++sample_count_;
    packet_count_ += sample.weight;
    add_weight(ports_, std::to_string(flow.destination_port), sample.weight);
    add_source({flow.source, 128}, sample.weight);
    if (kind != TrafficKind::kSyn) continue;
    const uint8_t* options = sample.bytes + segment.tcp_offset + kTcpHeaderSize;
    add_weight(layouts_,
               format_syn_layout(
                   {options, sample.bytes + std::min<uint64_t>(segment.payload_offset, sample.header_size)}),
               sample.weight);
  }
}

void CompositionCounter::add_source(const Prefix& source, double weight) {
  for (const uint32_t length : get_prefix_lengths(source.address)) {
    if (length <= source.length) add_weight(prefixes_, format_masked_prefix(source.address, length), weight);
  }
}

// Hierarchical heavy hitters: one bot shows as its address, and random sources as the shortest prefixes.
CompositionCounter::Weights CompositionCounter::select_prefixes() const {
  const double min_weight = kMinPrefixShare * static_cast<double>(packet_count_);
  std::vector<std::pair<Prefix, double>> candidates;
  for (const auto& [name, weight] : prefixes_) candidates.emplace_back(parse_prefix(name), weight);
  std::ranges::sort(candidates, std::greater(), [](const auto& entry) { return entry.first.length; });
  std::vector<std::pair<Prefix, double>> heavy_prefixes;
  Weights selected;
  for (auto [prefix, weight] : candidates) {
    for (const auto& [longer, longer_weight] : heavy_prefixes)
      weight -= prefix.contains(longer.address) ? longer_weight : 0;
    const bool is_shortest = prefix.length == get_prefix_lengths(prefix.address).back();
    if (weight >= (is_shortest ? 0.5 : min_weight)) selected[format_prefix(prefix)] = weight;
    if (weight >= min_weight) heavy_prefixes.emplace_back(prefix, weight);
  }
  return selected;
}

std::vector<NamedShare> CompositionCounter::list_shares(const Weights& weights) const {
  std::vector<NamedShare> shares;
  for (const auto& [name, weight] : weights)
    shares.push_back({name, weight / static_cast<double>(packet_count_)});
  std::ranges::sort(shares, std::greater(), &NamedShare::share);
  shares.resize(std::min(shares.size(), kMaxListedShareCount));
  for (NamedShare& entry : shares) entry.share = std::round(entry.share * 1e4) / 1e4;
  return shares;
}

FloodComposition CompositionCounter::get_composition() const {
  return {sample_count_, packet_count_, list_shares(ports_), list_shares(select_prefixes()),
          list_shares(layouts_)};
}

}  // namespace syntick
