#include "screen/segment_screen.hpp"

#include <array>
#include <bitset>
#include <cstring>
#include <utility>

#include "packet/parse.hpp"
#include "responder/byte_masks.hpp"
#include "screen/lanes/lookup_job.hpp"

namespace syntick {
namespace {

// Below this, filling the lanes costs more than hashing each segment.
constexpr uint32_t kMinLaneSegmentCount = 4;

// Some of a batch's segments, and what their lookups have found. Bits are indexed like `indexes`.
struct SegmentList {
  static constexpr uint32_t kWordCount = kMaxBatchSize / 64;

  PacketView packets[kMaxBatchSize];  // only for the lanes
  uint16_t indexes[kMaxBatchSize];
  uint32_t fingerprints[2][kMaxBatchSize];
  uint64_t session_bits[kWordCount];
  uint64_t handshake_bits[kWordCount];
  uint64_t cookie_bits[kWordCount];
  uint32_t count;

  uint64_t get_fingerprint(uint32_t position) const {
    return join_words(fingerprints[0][position], fingerprints[1][position]);
  }

  bool uses_lanes(InstructionSet instruction_set) const {
    return count >= kMinLaneSegmentCount && instruction_set != InstructionSet::kScalar;
  }

  // Calls visit(word index, the mask of its valid bits).
  void visit_words(const auto& visit) const {
    for (uint32_t first = 0; first < count; first += 64) visit(first / 64, get_chunk_mask(first, count));
  }
  // Of the segments that neither table admits.
  uint64_t get_unknown_bits(uint32_t word) const { return ~(session_bits[word] | handshake_bits[word]); }
};

enum ListIndex : uint8_t { kIpv4List, kIpv6List, kListCount };

// For a packet that the responder has found well-formed, except perhaps for its TCP options.
Segment parse_headers(PacketView packet) {
  Segment segment;
  parse_segment(packet, segment);
  return segment;
}

const uint8_t* find_tcp_header(PacketView packet) {
  if (packet.data[0] >> 4 == 4) return packet.data + 4 * (packet.data[0] & 0x0f);
  if (packet.data[6] == kProtocolTcp) return packet.data + kIpv6HeaderSize;
  IpHeader header{};
  parse_ip_header(packet.data, packet.data + packet.size, header);
  return packet.data + header.header_size;
}

}  // namespace

struct SegmentScreen::Batch {
  Batch(std::span<const PacketView> all_packets, const LiveKeys& live_keys, uint64_t time_ns,
        ScreeningTables& shared_tables, BatchResult& batch_result)
      : packets(all_packets), keys(live_keys), now_ns(time_ns), tables(shared_tables), result(batch_result) {}

  void record_passed_syns() {
    for (const Outcome outcome : {Outcome::kStandby, Outcome::kSmallMss}) {
      visit_outcomes(result.outcomes, packets.size(), outcome, [&](uint32_t index) {
        const Segment syn = parse_headers(packets[index]);
        tables.get_handshakes().record_syn(directory::compute_fingerprint(tables.hash_key, syn.flow),
                                           syn.sequence + 1, now_ns);
      });
    }
  }

  // The usual case. Returns false if a segment has another family or a longer IP header.
  template <bool kIsIpv4>
  bool list_uniform_segments() {
    SegmentList& list = lists[kIsIpv4 ? kIpv4List : kIpv6List];
    uint32_t count = 0;
    uint32_t mismatch = 0;
    visit_outcomes(result.outcomes, packets.size(), Outcome::kSegment,
                   [&, all = packets.data()](uint32_t index) {
                     const uint8_t* data = all[index].data;
                     mismatch |= kIsIpv4 ? data[0] ^ 0x45 : (data[0] >> 4 ^ 6) | (data[6] ^ kProtocolTcp);
                     std::memcpy(list.packets + count, all + index, sizeof(PacketView));
                     list.indexes[count++] = index;
                   });
    lists[kIpv4List].count = lists[kIpv6List].count = 0;
    list.count = count;
    return mismatch == 0;
  }

  // Has no branch on the address family, which an attacker would vary.
  void list_segments() {
    if (packets[0].data[0] >> 4 == 4 ? list_uniform_segments<true>() : list_uniform_segments<false>()) return;
    uint32_t ipv4_count = 0;  // in registers
    uint32_t ipv6_count = 0;
    visit_outcomes(
        result.outcomes, packets.size(), Outcome::kSegment, [&, all = packets.data()](uint32_t index) {
          PacketView packet = all[index];
          const uint32_t is_ipv6 = packet.data[0] >> 5 & 1;
          if ((packet.data[6 * is_ipv6] ^ (is_ipv6 != 0 ? kProtocolTcp : 0x45)) != 0) [[unlikely]] {
            uint8_t* copy = stripped_headers[index];
            std::memcpy(copy, packet.data, kIpv6HeaderSize);
            std::memcpy(copy + (is_ipv6 != 0 ? kIpv6HeaderSize : kIpv4HeaderSize), find_tcp_header(packet),
                        kTcpHeaderSize);
            packet.data = copy;
          }
          const uint32_t position = ipv4_count ^ ((ipv4_count ^ ipv6_count) & (0 - is_ipv6));
          lists[is_ipv6].packets[position] = packet;
          lists[is_ipv6].indexes[position] = index;
          ipv4_count += is_ipv6 ^ 1;
          ipv6_count += is_ipv6;
        });
    lists[kIpv4List].count = ipv4_count;
    lists[kIpv6List].count = ipv6_count;
  }

  PacketView get_packet(const SegmentList& list, uint32_t position) const {
    return packets[list.indexes[position]];
  }

  void look_up_on_lanes(SegmentList& list, void (*look_up)(const LookupJob&)) {
    for (uint32_t position = list.count; position % kMaxLookupStep != 0; ++position)
      list.packets[position] = list.packets[0];
    look_up({list.packets,
             list.count,
             &keys,
             &tables.hash_key,
             tables.sessions.data(),
             tables.summary.data(),
             get_bucket_mask(),
             &tables.get_handshakes(),
             prefetch_queue,
             {list.fingerprints[0], list.fingerprints[1]},
             reinterpret_cast<uint8_t*>(list.session_bits),
             reinterpret_cast<uint8_t*>(list.handshake_bits),
             reinterpret_cast<uint8_t*>(list.cookie_bits)});
  }

  // Leaves every segment's cookie and handshake to the later steps.
  void look_up_one_by_one(SegmentList& list) {
    for (uint32_t position = 0; position < list.count; ++position) {
      const uint64_t fingerprint =
          directory::compute_fingerprint(tables.hash_key, parse_headers(get_packet(list, position)).flow);
      list.fingerprints[0][position] = fingerprint;
      list.fingerprints[1][position] = fingerprint >> 32;
      for (const directory::Bucket* bucket : get_buckets(fingerprint)) __builtin_prefetch(bucket);
      __builtin_prefetch(&tables.get_handshakes().buckets[fingerprint % RecentHandshakes::kBucketCount]);
    }
    list.visit_words([&](uint32_t word, uint64_t mask) {
      list.handshake_bits[word] = list.cookie_bits[word] = mask;
      visit_bits(mask, 64 * word, [&](uint32_t position) {
        const uint64_t fingerprint = list.get_fingerprint(position);
        for (directory::Bucket* bucket : get_buckets(fingerprint))
          list.session_bits[word] |= uint64_t{directory::find_entry(*bucket, fingerprint) != nullptr}
                                     << position % 64;
      });
    });
  }

  void look_up_segments(InstructionSet instruction_set) {
    for (const ListIndex index : {kIpv4List, kIpv6List}) {
      SegmentList& list = lists[index];
      list.visit_words([&](uint32_t word, uint64_t /*mask*/) {
        list.session_bits[word] = list.handshake_bits[word] = list.cookie_bits[word] = 0;
      });
      if (!list.uses_lanes(instruction_set)) {
        look_up_one_by_one(list);
      } else if (instruction_set == InstructionSet::kAvx2) {
        look_up_on_lanes(list, index == kIpv4List ? look_up_with_avx2<true> : look_up_with_avx2<false>);
      } else {
        look_up_on_lanes(list, index == kIpv4List ? look_up_with_avx512<true> : look_up_with_avx512<false>);
      }
    }
  }

  // Leaves the valid ones in `cookie_bits`.
  void validate_cookies(SegmentList& list, CompletionCounts& completions) {
    list.visit_words([&](uint32_t word, uint64_t mask) {
      visit_bits(std::exchange(list.cookie_bits[word], 0) & mask, 64 * word, [&](uint32_t position) {
        const Segment segment = parse_headers(get_packet(list, position));
        Handshake handshake{};
        if (!segment.is_completion_candidate() || !validate_completion(keys, segment, handshake)) return;
        list.cookie_bits[word] |= uint64_t{1} << position % 64;
        completed_flows[list.fingerprints[1][position] % completed_flows.size()] = true;
        completions.valid_indexes[completions.valid++] = list.indexes[position];
        const uint64_t fingerprint = list.get_fingerprint(position);
        tables.get_handshakes().record_completion(fingerprint, now_ns);
        tables.flooded_flows.record_completion(fingerprint, {segment.sequence, segment.acknowledgement},
                                               (list.session_bits[word] >> position % 64 & 1) != 0, now_ns);
      });
    });
  }

  // The lookup has missed the handshakes that this batch completes.
  void mark_completed_flows(SegmentList& list) const {
    list.visit_words([&](uint32_t word, uint64_t mask) {
      uint64_t bits = 0;
      for (uint32_t bit = std::bit_width(mask); bit-- != 0;)
        bits = 2 * bits + completed_flows[list.fingerprints[1][64 * word + bit] % completed_flows.size()];
      list.handshake_bits[word] |= bits;
    });
  }

  // Leaves in `handshake_bits` the segments that pass for no other reason.
  void admit_handshakes(SegmentList& list) {
    list.visit_words([&](uint32_t word, uint64_t mask) {
      uint64_t& bits = list.handshake_bits[word];
      bits = (bits | list.cookie_bits[word]) & mask & ~list.session_bits[word];
      visit_bits(bits & ~list.cookie_bits[word], 64 * word, [&](uint32_t position) {
        if (!tables.get_handshakes().admit_segment(list.get_fingerprint(position),
                                                   load_be32(find_tcp_header(get_packet(list, position)) + 4),
                                                   now_ns))
          bits &= ~(uint64_t{1} << position % 64);
      });
    });
  }

  // Makes the forged segments of flooded flows unknown.
  void check_known_flows(SegmentList& list) {
    list.visit_words([&](uint32_t word, uint64_t mask) {
      uint64_t forged_bits = 0;
      visit_bits(
          ~list.get_unknown_bits(word) & ~list.cookie_bits[word] & mask, 64 * word, [&](uint32_t position) {
            const uint64_t fingerprint = list.get_fingerprint(position);
            if (!tables.flooded_flows.may_contain_flow(fingerprint)) return;
            const uint8_t* tcp = find_tcp_header(get_packet(list, position));
            forged_bits |=
                uint64_t{tables.flooded_flows.is_forged(fingerprint, {load_be32(tcp + 4), load_be32(tcp + 8)},
                                                        (tcp[13] & kAck) != 0, now_ns)}
                << position % 64;
          });
      list.session_bits[word] &= ~forged_bits;
      list.handshake_bits[word] &= ~forged_bits;
    });
  }

  // A client that waits for a greeting, and whose completion was lost, sends only keepalives. They carry the
  // cookie, one sequence number before the completion. A forger may guess one too, so it admits no more than
  // a SYN does, and is not counted as a completion. Returns the number of unknown segments that it admits.
  uint32_t admit_keepalives(ListIndex index, InstructionSet instruction_set) {
    SegmentList& list = lists[index];
    uint64_t candidates[SegmentList::kWordCount];
    list.visit_words(
        [&](uint32_t word, uint64_t mask) { candidates[word] = list.get_unknown_bits(word) & mask; });
    if (list.uses_lanes(instruction_set)) {
      const auto match_keepalives =
          instruction_set == InstructionSet::kAvx2
              ? (index == kIpv4List ? match_keepalives_with_avx2<true> : match_keepalives_with_avx2<false>)
              : (index == kIpv4List ? match_keepalives_with_avx512<true>
                                    : match_keepalives_with_avx512<false>);
      match_keepalives(keys, list.packets, list.count, candidates);
    }
    uint32_t count = 0;
    list.visit_words([&](uint32_t word, uint64_t /*mask*/) {
      visit_bits(candidates[word], 64 * word, [&](uint32_t position) {
        Segment segment = parse_headers(get_packet(list, position));
        const uint32_t sequence = segment.sequence++;
        Handshake handshake{};
        if (!segment.is_completion_candidate() || segment.payload_size > 1 ||
            !validate_completion(keys, segment, handshake))
          return;
        tables.get_handshakes().record_syn(list.get_fingerprint(position), sequence, now_ns);
        list.handshake_bits[word] |= uint64_t{1} << position % 64;
        ++count;
      });
    });
    return count;
  }

  // `get_bits` takes a list and the index of a word.
  uint32_t count_segments(const auto& get_bits) const {
    uint32_t count = 0;
    for (const SegmentList& list : lists)
      list.visit_words(
          [&](uint32_t word, uint64_t mask) { count += std::popcount(get_bits(list, word) & mask); });
    return count;
  }

  uint32_t count_passed_acks() const {
    uint32_t count = 0;
    for (uint32_t first = 0; first < packets.size(); first += kMaxChunkSize) {
      count += std::popcount(find_bytes(result.outcomes + first, Outcome::kSegment) &
                             find_bytes(result.tcp_flags + first, kAck, kSyn | kAck | kRst) &
                             get_chunk_mask(first, packets.size()));
    }
    return count;
  }

  uint32_t get_bucket_mask() const { return tables.sessions.size() - 1; }
  std::array<directory::Bucket*, 2> get_buckets(uint64_t fingerprint) const {
    const uint32_t index = fingerprint & get_bucket_mask();
    return {&tables.sessions[index], &tables.sessions[directory::get_other_bucket_index(index, fingerprint)]};
  }

  std::span<const PacketView> packets;
  const LiveKeys& keys;
  uint64_t now_ns;
  ScreeningTables& tables;
  BatchResult& result;
  PrefetchQueue* prefetch_queue = nullptr;
  // Without IP options or extension headers, which lanes cannot skip. They read into the next element.
  uint8_t stripped_headers[kMaxBatchSize + 1][64];
  SegmentList lists[kListCount];
  std::bitset<2048> completed_flows;  // by the fingerprints' high halves
};

bool SegmentScreen::screen_batch(std::span<const PacketView> packets, const LiveKeys& keys, uint64_t now_ns,
                                 Standby& standby, BatchResult& result, CompletionCounts& completions) {
  ScreeningTables* tables = state_ == nullptr ? nullptr : state_->tables.load(std::memory_order_acquire);
  if (tables == nullptr) return false;
  if (result.other_count == 0) return true;
  // Before the lookups, which then see every entry that this covers. Without keys, no cookie is known.
  const bool may_screen = state_->may_screen(now_ns) && keys.count != 0;
  Batch batch(packets, keys, now_ns, *tables, result);
  batch.prefetch_queue = prefetch_queue_;
  batch.record_passed_syns();
  batch.list_segments();
  batch.look_up_segments(instruction_set_);
  for (SegmentList& list : batch.lists) batch.validate_cookies(list, completions);
  for (SegmentList& list : batch.lists) {
    if (completions.valid != 0) batch.mark_completed_flows(list);
    batch.admit_handshakes(list);
    batch.check_known_flows(list);
  }
  count_passed(PassReason::kSession, batch.count_segments([](const SegmentList& list, uint32_t word) {
    return list.session_bits[word];
  }));
  count_passed(PassReason::kHandshake, batch.count_segments([](const SegmentList& list, uint32_t word) {
    return list.handshake_bits[word];
  }));
  const uint32_t unknown_count = batch.count_segments(
      [](const SegmentList& list, uint32_t word) { return list.get_unknown_bits(word); });
  if (!may_screen) {
    count_passed(PassReason::kIncomplete, unknown_count);
  } else if (unknown_count == 0 || state_->flood.should_pass_syns(unknown_count, now_ns)) {
    count_passed(PassReason::kNoFlood, unknown_count);
  } else {
    if (!is_backlogged_) {
      for (const ListIndex index : {kIpv4List, kIpv6List})
        count_passed(PassReason::kHandshake, batch.admit_keepalives(index, instruction_set_));
    }
    limit_unknown_segments(batch, standby);
  }
  completions.invalid = batch.count_passed_acks() - completions.valid;
  return true;
}

void SegmentScreen::limit_unknown_segments(Batch& batch, Standby& standby) {
  state_->record_drop(batch.now_ns);
  // Each SYN that passes admits segments, so a forger must get none through.
  if (const uint64_t until_ns = state_->flood.answer_until_ns.load();
      standby.answer_until_ns.load() < until_ns)
    standby.answer_until_ns.store(until_ns);
  Outcome* const outcomes = batch.result.outcomes;
  for (const SegmentList& list : batch.lists) {
    list.visit_words([&](uint32_t word, uint64_t mask) {
      uint64_t bits = list.get_unknown_bits(word) & mask;
      const uint32_t count = std::popcount(bits);
      if (budget_position_ < count) {
        if (state_->budget.take_available_tokens(1, kMaxBudgetRate, kSecondNs, batch.now_ns) != 0) {
          uint64_t later_bits = bits;
          for (uint32_t skipped = 0; skipped < budget_position_; ++skipped) later_bits &= later_bits - 1;
          bits ^= later_bits & (0 - later_bits);
          count_passed(PassReason::kBudget, 1);
        }
        budget_position_ += kBudgetInterval;
      }
      budget_position_ -= count;
      visit_bits(bits, 64 * word,
                 [&](uint32_t position) { outcomes[list.indexes[position]] = Outcome::kScreened; });
    });
  }
}

}  // namespace syntick
