#include "filter/limits/limiter.hpp"

#include <utility>

namespace syntick {

void Limiter::set_limits(const Limits& limits) {
  limits_ = limits;
  has_refusals_ = false;
  is_enabled_ = limits.blocked_sources || limits.source_rates || limits.other_ports;
}

void Limiter::prefetch_sources(std::span<const PacketView> packets) {
  batch_.packets = packets;
  may_limit_sources_ = limits_.source_rates && limits_.source_rates->may_limit_sources(now_ns_);
  is_lookup_pending_ = may_limit_sources_ || limits_.blocked_sources;
  has_refusals_ = false;
  if (limits_.blocked_sources) limits_.blocked_sources->prefetch_sources(batch_);
  if (may_limit_sources_) limits_.source_rates->prefetch_sources(batch_);
}

const PacketMask* Limiter::find_refused_sources() {
  if (!std::exchange(is_lookup_pending_, false)) return has_refusals_ ? &refused_ : nullptr;
  blocked_ = limits_.blocked_sources ? limits_.blocked_sources->find_sources(batch_) : PacketMask{};
  refused_ = may_limit_sources_ ? limits_.source_rates->find_limited_sources(batch_, now_ns_) : PacketMask{};
  for (size_t chunk = 0; chunk < std::size(refused_.chunks); ++chunk)
    has_refusals_ |= (refused_.chunks[chunk] |= blocked_.chunks[chunk]) != 0;
  return has_refusals_ ? &refused_ : nullptr;
}

void Limiter::apply_limits(const ServiceSet& services, const LiveKeys& keys, BatchResult& result) {
  const std::span<const PacketView> packets = batch_.packets;
  if (result.other_count != 0) {
    if (limits_.source_rates) sample_segments(packets, keys, result);
    if (limits_.other_ports) {
      other_port_limiter_->limit_packets(packets, services, limits_.other_port_settings, *limits_.other_ports,
                                         now_ns_, result);
    }
  }
  if (find_refused_sources() != nullptr) refuse_syns(static_cast<uint32_t>(packets.size()), result);
}

// Covers every SYN that a filter could answer or pass: on standby, that includes one with bad options.
void Limiter::refuse_syns(uint32_t packet_count, BatchResult& result) const {
  for (uint32_t first = 0; first < packet_count; first += kMaxChunkSize) {
    const uint64_t refused = refused_.chunks[first / kMaxChunkSize];
    if (refused == 0) continue;
    uint64_t syns = 0;
    for (const Outcome outcome : {Outcome::kSynAnswered, Outcome::kShed, Outcome::kNoKeyring,
                                  Outcome::kMssTooSmall, Outcome::kBadOptions}) {
      syns |= find_bytes(result.outcomes + first, outcome);
    }
    visit_bits(refused & syns & find_bytes(result.tcp_flags + first, kSyn, kSyn), first, [&](uint32_t index) {
      result.outcomes[index] = blocked_.has_packet(index) ? Outcome::kBlockedSource : Outcome::kSourceLimited;
    });
  }
  result.count_outcomes(packet_count);
}

// The gaps and the choice within a batch are random, or a flood could put other sources at the samples.
void Limiter::sample_segments(std::span<const PacketView> packets, const LiveKeys& keys,
                              const BatchResult& result) {
  for (packets_until_sample_ -= result.other_count; packets_until_sample_ < 0;) {
    const uint64_t random = limits_.source_rates->draw_number(now_ns_, ++sample_count_);
    packets_until_sample_ += static_cast<int64_t>(random % (uint64_t{2} * SourceRates::kRefundSampleSize));
    const uint16_t index = result.other_indexes[(random >> 32) % result.other_count];
    if (result.outcomes[index] == Outcome::kSegment)
      limits_.source_rates->refund_guesses(load_source_key(packets[index]), keys.count, now_ns_);
  }
}

void Limiter::count_completion(PacketView packet, const Segment& completion, const LiveKeys& keys) {
  if (Handshake handshake; limits_.source_rates && validate_completion(keys, completion, handshake)) {
    limits_.source_rates->count_completion(load_source_key(packet), completion,
                                           keys.keys[handshake.live_key_index].slot, now_ns_);
  }
}

}  // namespace syntick
