// Finds the SYNs of a batch that can be shed, on vector lanes. It reads only the first 64 bytes of a packet,
// and takes both address families in one pass.
#pragma once

#include "probe/format.hpp"
#include "responder/lanes/group.hpp"
#include "responder/screening_job.hpp"

namespace syntick {

template <class Lanes>
class Screener {
 public:
  static void screen_packets(const ScreeningJob& job) {
    Screener screener(job);
    // Two passes, so that the cache misses of the lookups overlap. A gather would wait for them.
    const uint32_t end = job.count - job.count % Lanes::kCount;
    for (uint32_t first = 0; first < end; first += Lanes::kCount) screener.screen_group(first);
    for (uint32_t first = 0; first < end; first += Lanes::kCount) screener.finish_group(first);
  }

 private:
  using Word = typename Lanes::Word;
  using Ipv4 = Group<Lanes, true>;
  using Ipv6 = Group<Lanes, false>;

  struct GroupState {
    Word screening;
    Word network_index;
  };

  SYNTICK_INLINE explicit Screener(const ScreeningJob& job) : job_(job) {
    if (job.count != 0) Ipv4::expect_service(job.packets[0], *job.services, ipv4_service_);
    for (uint32_t lane = 0; job.selection.is_random && lane < Lanes::kCount; ++lane)
      salt_[lane] = job.first_salt + lane;
  }

  static SYNTICK_INLINE Word to_word(Screening value) {
    return broadcast<Word>(static_cast<uint32_t>(value));
  }

  SYNTICK_INLINE void screen_group(uint32_t first) {
    const PacketView* packets = job_.packets + first;
    Word words[16];
    load_words<Lanes>(packets, 0, words);
    const auto is_ipv4 = (words[0] & 0x20) == 0;
    const auto get_tcp_word = [&](int index) __attribute__((always_inline)) {
      return is_ipv4 ? words[kIpv4HeaderSize / 4 + index] : words[kIpv6HeaderSize / 4 + index];
    };
    const Word ip_size = is_ipv4 ? broadcast<Word>(kIpv4HeaderSize) : broadcast<Word>(kIpv6HeaderSize);
    const Word errors = (is_ipv4 ? Ipv4::check_ip_header(words) : Ipv6::check_ip_header(words)) |
                        ((get_tcp_word(3) >> 8 & (kSyn | kAck | kRst | kFin)) ^ kSyn) |
                        (Lanes::load_sizes(packets) - ip_size - kTcpHeaderSize) >> 31;
    const uint32_t unexpected_lanes =
        Lanes::find_zeros(errors) &
        ~Lanes::find_zeros(is_ipv4 ? Ipv4::compare_destination(words, ipv4_service_)
                                   : Ipv6::compare_destination(words, ipv6_service_));
    Lanes::store_bytes(is_ipv4 ? broadcast<Word>(ipv4_service_.index) : broadcast<Word>(ipv6_service_.index),
                       job_.service_indexes + first);
    Lanes::store_bytes(Word(get_tcp_word(3) >> 16 == to_wire(kProbeWindow) >> 16) & 1,
                       job_.probe_flags + first);

    // The halves of ProvenSources::get_source_key().
    const Word low_key = is_ipv4 ? words[3] : words[2];
    const Word high_key = is_ipv4 ? ~Word{} : words[3] & to_wire(0xffff0000);
    const Word source_hash = job_.sources->hash.hash_words(low_key, high_key);
    store_raw(reinterpret_cast<uint8_t*>(job_.source_hashes + first), source_hash);
    const Selection& selection = job_.selection;
    const Word draw =
        job_.shares->draw_syn(selection, source_hash ^ get_tcp_word(0), get_tcp_word(1) + salt_);
    salt_ += selection.is_random ? Lanes::kCount : 0;
    Word screening = draw < selection.max_share ? to_word(Screening::kUnselected) : to_word(Screening::kShed);
    screening = draw < selection.share ? to_word(Screening::kSelected) : screening;
    GroupState& group = groups_[first / Lanes::kCount];
    group.screening = errors == 0 ? screening : to_word(Screening::kUnscreened);
    if (has_networks_) group.network_index = job_.sources->get_network_index(low_key, high_key);
    if (job_.should_classify_sources) {
      const auto* summaries = job_.sources->summaries;
      const volatile uint32_t* hashes = job_.source_hashes + first;  // loads cost less than extracting lanes
      SYNTICK_UNROLL
      for (uint32_t lane = 0; lane < Lanes::kCount; ++lane)
        __builtin_prefetch(summaries + hashes[lane] % ProvenSources::kBucketCount, 0, 2);
    }
    if (unexpected_lanes != 0) [[unlikely]]
      look_up_services(first, unexpected_lanes);
  }

  // Applies ProvenSources::may_have_source() and has_network().
  SYNTICK_INLINE void finish_group(uint32_t first) const {
    const GroupState& group = groups_[first / Lanes::kCount];
    Word screening = group.screening;
    if (job_.should_classify_sources) {
      const ProvenSources& sources = *job_.sources;
      const auto hash = load_raw<Word>(reinterpret_cast<const uint8_t*>(job_.source_hashes + first));
      const Word summary = Lanes::gather_words(sources.summaries, hash % ProvenSources::kBucketCount * 2);
      auto is_candidate = Word((ProvenSources::get_summary_bits(hash) & ~summary) == 0);
      if (has_networks_)
        is_candidate |=
            Lanes::gather_words(sources.networks, group.network_index / 32 * 4) >> group.network_index % 32 &
            1;
      screening = is_candidate != 0 ? get_min(screening, to_word(Screening::kMaybeProven)) : screening;
    }
    Lanes::store_bytes(screening, job_.screenings + first);
  }

  __attribute__((noinline)) void look_up_services(uint32_t first, uint32_t lanes) {
    const ServiceSet& services = *job_.services;
    const PacketView first_packet = job_.packets[first + __builtin_ctz(lanes)];
    if (first_packet.data[0] >> 4 == 4) {
      Ipv4::expect_service(first_packet, services, ipv4_service_);
    } else {
      Ipv6::expect_service(first_packet, services, ipv6_service_);
    }
    for (; lanes != 0; lanes &= lanes - 1) {
      const uint32_t index = first + __builtin_ctz(lanes);
      const PacketView packet = job_.packets[index];
      const uint32_t service_index = packet.data[0] >> 4 == 4 ? Ipv4::find_service(packet, services)
                                                              : Ipv6::find_service(packet, services);
      job_.service_indexes[index] = static_cast<uint8_t>(service_index);
      if (service_index >= kMaxServices)
        groups_[first / Lanes::kCount].screening[index - first] =
            static_cast<uint32_t>(Screening::kUnscreened);
    }
  }

  const ScreeningJob job_;  // a copy, which the byte stores cannot alias
  const bool has_networks_ = job_.sources->has_networks.load() != 0;
  GroupState groups_[kMaxBatchSize / Lanes::kCount];
  ExpectedService ipv4_service_;
  ExpectedService ipv6_service_;
  Word salt_{};
};

}  // namespace syntick
