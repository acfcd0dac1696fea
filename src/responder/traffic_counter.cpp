#include "responder/traffic_counter.hpp"

namespace syntick {

void TrafficCounter::count_batch(const BatchResult& result, uint32_t packet_count, bool has_connections) {
  for (uint32_t first = 0; first < packet_count; first += kMaxChunkSize) {
    const Outcome* outcomes = result.outcomes + first;
    const uint8_t* flags = result.tcp_flags + first;
    uint64_t remaining = get_chunk_mask(first, packet_count);
    const auto count_kind = [&](uint64_t bits, TrafficKind kind) {
      count_packets(result.service_indexes + first, bits & remaining, kind);
      remaining &= ~bits;
      return remaining == 0;
    };
    const uint64_t syns = find_bytes(flags, kSyn, kSyn | kAck | kRst);
    const uint64_t others =
        find_bytes(outcomes, Outcome::kOtherTraffic) | find_bytes(outcomes, Outcome::kOtherPortLimited);
    if (count_kind(syns & ~others, TrafficKind::kSyn)) continue;
    count_kind(syns, TrafficKind::kOtherPort);
    // Without flags, a packet's TCP header was not read, unless that is the reason to drop it.
    remaining &= ~others & (~find_bytes(flags, uint8_t{0}) | find_bytes(outcomes, Outcome::kBadFlags));
    if (has_connections) remaining &= ~find_bytes(outcomes, Outcome::kSegment);
    count_kind(find_bytes(flags, kRst, kRst), TrafficKind::kRst);
    count_kind(find_bytes(flags, kSyn, kSyn), TrafficKind::kSynAck);
    // Unless it screens them, a filter cannot tell a forged ACK from a session's.
    count_kind(find_bytes(flags, uint8_t{0}, kAck) | find_bytes(outcomes, Outcome::kScreened),
               TrafficKind::kAck);
  }
  visit_outcomes(result.outcomes, packet_count, Outcome::kStandby,
                 [&](uint32_t index) { add_count(result.service_indexes[index], TrafficKind::kHandshake); });
}

// Most chunks go to one or two services, which a comparison each counts at once.
void TrafficCounter::count_packets(const uint8_t* service_indexes, uint64_t bits, TrafficKind kind) {
  for (int round = 0; round < 2 && bits != 0; ++round) {
    const uint8_t service_index = service_indexes[std::countr_zero(bits)];
    const uint64_t matches = find_bytes(service_indexes, service_index) & bits;
    counts_.get_count(service_index, kind).add(static_cast<uint64_t>(std::popcount(matches)));
    bits ^= matches;
  }
  visit_bits(bits, 0, [&](uint32_t index) { counts_.get_count(service_indexes[index], kind).add(); });
}

void TrafficCounter::add_to_totals(TrafficCounts& totals) const {
  for (uint32_t service_index = 0; service_index < kMaxServices; ++service_index) {
    for (uint32_t kind = 0; kind < kTrafficKindCount; ++kind)
      totals.counts[service_index][kind] += counts_.counts[service_index][kind].get();
  }
}

}  // namespace syntick
