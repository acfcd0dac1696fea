#include "flood/packet_forger.hpp"

#include <cstring>

#include "flood/derived_sequence.hpp"
#include "flood/malformed.hpp"

namespace syntick::lab {
namespace {

constexpr uint64_t kFirstFieldMask = 0xffffffff;
constexpr uint64_t kBothFieldsMask = ~uint64_t{0};
// In an ACK, after two NOPs and the option's kind and length.
constexpr uint32_t kAckTimestampOffset = 4;
// With the longest options in kSynLayouts, in the longest shape.
constexpr uint32_t kMaxIpv4PacketSize = 80;

bool is_syn_kind(FloodKind kind) { return kind == FloodKind::kSyn || kind == FloodKind::kMalformed; }

uint64_t sum_halves(uint64_t value) { return (value & 0xffffffff) + (value >> 32); }

// The sum that a checksum field was computed from.
uint32_t recover_sum(const uint8_t* checksum_field) { return load_raw<uint16_t>(checksum_field) ^ 0xffffU; }

// Every shape fits kSmallPacketSize.
std::vector<SynShape> make_shapes(const FloodPlan& flood) {
  const FloodLayout layout = flood.kind == FloodKind::kSyn ? flood.layout : FloodLayout::kClientMix;
  if (layout != FloodLayout::kUnusualOptions)
    return {SynShape(layout == FloodLayout::kIpOptions ? 8 : 0, layout == FloodLayout::kPayload ? 11 : 0)};
  // Orders that no common stack uses, odd alignments, an experimental kind (253) and a Fast Open request
  // (34).
  constexpr EncodedOptions kLayouts[] = {
      {{4, 2, 1, 3, 3, 9, 2, 4, 5, 160, 1, 1}, 12},
      {{1, 2, 4, 5, 180, 253, 6, 1, 2, 3, 4, 3, 3, 2, 4, 2}, 16},
      {{8, 10, 0, 0, 0, 1, 0, 0, 0, 0, 3, 3, 7, 2, 4, 5, 120, 34, 2, 0}, 20},
      {{1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 2, 4, 5, 180},
       32}};
  std::vector<SynShape> shapes;
  for (const EncodedOptions& options : kLayouts) shapes.emplace_back(0, 0, std::vector{options});
  return shapes;
}

}  // namespace

PacketForger::PacketForger(const Population& population, uint32_t flood_index, Sequences sequences)
    : flood_(population.get_plan().floods[flood_index]),
      tuple_source_(population, flood_index),
      sequences_(sequences),
      sequence_mask_(is_syn_kind(flood_.kind) ? kFirstFieldMask : kBothFieldsMask) {
  const ClientsPlan& clients = population.get_plan().clients;
  std::vector<double> weights;
  for (const SynShape& shape : make_shapes(flood_)) {
    for (uint32_t stack = 0; stack < kStackCount; ++stack) {
      for (const auto [mss, mss_weight] : clients.mss_mix) {
        weights.push_back(clients.stack_mix[stack] * mss_weight);
        for (const Family family : {Family::kIpv4, Family::kIpv6}) {
          templates_[static_cast<size_t>(family)].push_back(
              make_template(family, static_cast<Stack>(stack), mss, shape));
        }
      }
    }
  }
  template_sampler_ = WeightedSampler(weights);
}

PacketForger::Template PacketForger::make_template(Family family, Stack stack, uint16_t mss,
                                                   const SynShape& shape) const {
  const bool is_ipv4 = family == Family::kIpv4;
  const Address zero_address{{0, 0, is_ipv4 ? Address::kIpv4Marker : 0, 0}};
  const SynLayout& layout = get_syn_layout(stack);
  const SynFields fields{{zero_address, zero_address, 0, 0}, 0, 0, mss, stack, layout.initial_ttl};
  const bool is_syn = is_syn_kind(flood_.kind);
  const bool has_options = flood_.layout != FloodLayout::kNoOptions;
  const bool has_timestamps = has_options && layout.timestamp_offset != 0;
  const bool has_own_options =
      flood_.kind == FloodKind::kSyn && flood_.layout == FloodLayout::kUnusualOptions;

  Template result{};
  uint8_t* bytes = result.packet.bytes.data();
  if (flood_.has_syn_flag() && has_options) {
    result.packet.size = write_syn(fields, bytes);
  } else {
    Segment segment = make_syn_segment(fields);
    segment.flags = is_syn ? kSyn : flood_.kind == FloodKind::kAck ? kAck : kRst | kAck;
    segment.options = {};
    segment.options.has_timestamps = has_timestamps;
    result.packet.size = write_segment(segment, nullptr, bytes);
  }
  Segment parsed;
  Random unused_random(0);
  parse_segment(result.packet.get_view(), parsed);
  if (flood_.kind == FloodKind::kSynAck) parsed.flags = kSyn | kAck;
  result.packet.size = shape.write_syn(parsed, bytes, unused_random, bytes);
  parse_segment(result.packet.get_view(), parsed);

  const uint32_t tcp_offset = parsed.tcp_offset;
  const uint32_t option_offset = flood_.has_syn_flag() ? layout.timestamp_offset : kAckTimestampOffset;
  result.tcp_offset = tcp_offset;
  // Without timestamps, zeros are stored where the sequence numbers will be.
  result.timestamp_offset = tcp_offset + 4;
  if (has_timestamps && !has_own_options) {
    result.timestamp_offset = tcp_offset + kTcpHeaderSize + option_offset;
    result.timestamp_mask = sequence_mask_;
  }
  result.ip_sum = recover_sum(bytes + 10);
  result.tcp_sum = recover_sum(bytes + tcp_offset + 16);
  result.initial_ttl = layout.initial_ttl;
  return result;
}

template <Family kFamily>
SYNTICK_INLINE void PacketForger::fill_template(const Flow& flow, Random& random,
                                                ForgedPacket& packet) const {
  const Template& source = templates_[static_cast<size_t>(kFamily)][template_sampler_.draw_index(random)];
  std::memcpy(packet.bytes.data(), source.packet.bytes.data(),
              kFamily == Family::kIpv4 ? kMaxIpv4PacketSize : kSmallPacketSize);
  packet.size = source.packet.size;
  uint8_t* bytes = packet.bytes.data();
  const auto ttl = static_cast<uint8_t>(source.initial_ttl - draw_hop_count(random));
  uint64_t address_sum = 0;
  if constexpr (kFamily == Family::kIpv4) {
    address_sum = uint64_t{flow.source.words[3]} + flow.destination.words[3];
    bytes[8] = ttl;
    store_raw(bytes + 10, finish_checksum(source.ip_sum + ttl + address_sum));
    store_raw(bytes + 12, flow.source.words[3]);
    store_raw(bytes + 16, flow.destination.words[3]);
  } else {
    address_sum = sum_pseudo_header(flow, 0, 0);
    bytes[7] = ttl;
    std::memcpy(bytes + 8, &flow.source, sizeof(Address));
    std::memcpy(bytes + 24, &flow.destination, sizeof(Address));
  }

  uint8_t* tcp = bytes + source.tcp_offset;
  const uint32_t ports = __builtin_bswap32(uint32_t{flow.source_port} << 16 | flow.destination_port);
  uint64_t sequences = random.draw_bits() & sequence_mask_;
  if (sequences_ == Sequences::kDerived) {
    const uint32_t acknowledgement = __builtin_bswap32(static_cast<uint32_t>(sequences >> 32));
    sequences = (sequences & ~kFirstFieldMask) | __builtin_bswap32(derive_sequence(flow) + acknowledgement);
  }
  const uint64_t timestamps = random.draw_bits() & source.timestamp_mask;
  store_raw(tcp, ports);
  store_raw(bytes + source.timestamp_offset, timestamps);
  store_raw(tcp + 4, sequences);
  store_raw(tcp + 16, finish_checksum(source.tcp_sum + address_sum + ports + sum_halves(sequences) +
                                      sum_halves(timestamps)));
}

// `get_family(index)` and `get_flow(index, family)` describe the packet at `index`.
template <class GetFamily, class GetFlow>
SYNTICK_INLINE void PacketForger::fill_templates(GetFamily get_family, GetFlow get_flow, Random& random,
                                                 std::span<ForgedPacket> packets) const {
  const FamilyPartition partition(packets.size(), get_family);
  for (const size_t index : partition.get_indexes(Family::kIpv4))
    fill_template<Family::kIpv4>(get_flow(index, Family::kIpv4), random, packets[index]);
  for (const size_t index : partition.get_indexes(Family::kIpv6))
    fill_template<Family::kIpv6>(get_flow(index, Family::kIpv6), random, packets[index]);
}

void PacketForger::forge_packets(uint64_t seed, std::span<ForgedPacket> packets) const {
  const size_t copy_count = flood_.sent_twice ? packets.size() / 2 : 0;
  forge_distinct_packets(seed, packets.first(packets.size() - copy_count));
  std::ranges::copy(packets.first(copy_count), packets.last(copy_count).begin());
}

[[gnu::flatten]] void PacketForger::forge_distinct_packets(uint64_t seed,
                                                           std::span<ForgedPacket> packets) const {
  // A local generator stays in a register, although packet stores may alias anything.
  Random random(seed);
  if (tuple_source_.is_random()) {
    fill_templates([&](size_t) { return tuple_source_.draw_family(random); },
                   [&](size_t, Family family) { return tuple_source_.draw_random_flow(family, random); },
                   random, packets);
  } else {
    std::array<Flow, kForgeBatchSize> flows;
    tuple_source_.draw_flows(Random(random.draw_bits()), std::span(flows).first(packets.size()));
    fill_templates([&](size_t index) { return get_family(flows[index].source); },
                   [&](size_t index, Family) -> const Flow& { return flows[index]; }, random, packets);
  }
  if (flood_.kind != FloodKind::kMalformed) return;
  for (ForgedPacket& packet : packets)
    corrupt_syn(static_cast<Defect>(random.draw_below(kDefectCount)), packet);
}

}  // namespace syntick::lab
