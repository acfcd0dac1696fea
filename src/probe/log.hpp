// Recognizes and records probes on a node. Freestanding: also compiled to BPF.
#pragma once

#include "bpf/shared_word.hpp"
#include "cookie/keys.hpp"
#include "probe/format.hpp"

namespace syntick {

enum class ProbeRole : uint8_t { kFilter, kServer };

enum class ProbeAction : uint8_t {
  kNone,    // treat the packet as any other
  kAnswer,  // a SYN: answer it with a cookie, also on standby, without a flood, or while shedding
  kPass,    // a SYN at a filter: pass it to the servers, also while answering or shedding
  kDrop,    // a repeated SYN at a filter, or an ACK at a server whose application is to get no connection
};

// Plain data of 192 KiB that starts as zeros, which all CPUs of a node share. node/probe_reporter.hpp gives
// it its keys and reads it.
struct ProbeLog {
  static constexpr uint32_t kRecordCount = 8192;
  static constexpr uint32_t kBucketCount = 4096;
  static constexpr uint32_t kBucketSize = 4;
  static constexpr uint32_t kIpv4ReadSize = kIpv4HeaderSize + kProbeStampOffset + 4;
  static constexpr uint32_t kIpv6ReadSize = kIpv6HeaderSize + kProbeStampOffset + 4;

  SharedWord<uint64_t> keys[kMaxBaseKeys][2];  // zero if unused
  SharedWord<uint32_t> min_stamp;
  alignas(64) SharedWord<uint64_t> next_index;
  SharedWord<uint64_t> records[kRecordCount];  // a ring of ProbeRecord
  // The newest probe packets, as stamp and sequence number. Each is recorded and preferred only once, so
  // replays can neither fill the ring nor evade shedding.
  SharedWord<uint64_t> seen_packets[kBucketCount][kBucketSize];

  // Call for a service's IP packet if has_probe_window(), before any decision about it. Reads at most
  // kIpv6ReadSize of its `size` bytes.
  SYNTICK_INLINE ProbeAction record_probe(ProbeRole role, const uint8_t* packet, uint32_t size) {
    if (size >= kIpv4ReadSize && packet[0] == 0x45)
      return record_segment(role, load_raw<uint32_t>(packet + 12), packet + kIpv4HeaderSize);
    if (size >= kIpv6ReadSize && packet[0] >> 4 == 6)
      return record_segment(role, load_raw<uint32_t>(packet + 20), packet + kIpv6HeaderSize);
    return ProbeAction::kNone;
  }

  // The same for the start of a TCP header, up to the end of the stamp.
  SYNTICK_INLINE ProbeAction record_segment(ProbeRole role, uint32_t last_source_word, const uint8_t* tcp) {
    const uint64_t packet = authenticate_packet(tcp);
    if (packet == 0) return ProbeAction::kNone;
    const auto stamp = static_cast<uint32_t>(packet >> 32);
    const auto kind = static_cast<ProbeKind>(packet >> 1 & 3);
    const uint64_t is_completion = packet & 1;
    SharedWord<uint64_t>* entry = find_entry_to_replace(packet);
    const bool is_first = entry != nullptr;
    if (is_first) {
      entry->store(packet);
      append_record((ProbeRecord::make_id(stamp, kind) << 1 | is_completion) << 29 |
                    ProbeRecord::hash_source(last_source_word, load_be16(tcp)) << 5);
    }
    if (is_completion != 0)
      return role == ProbeRole::kServer && !opens_connection(kind) ? ProbeAction::kDrop : ProbeAction::kNone;
    // If a filter on standby passed a copy, the server's reply would hide the loss of the filter's own.
    if (!is_first) return role == ProbeRole::kFilter ? ProbeAction::kDrop : ProbeAction::kNone;
    if (role == ProbeRole::kFilter)
      return is_passed_by_filter(kind) ? ProbeAction::kPass : ProbeAction::kAnswer;
    return kind == ProbeKind::kControl ? ProbeAction::kNone : ProbeAction::kAnswer;
  }

  // Whether record_segment() would record the packet.
  SYNTICK_INLINE bool is_new_probe(const uint8_t* tcp) {
    const uint64_t packet = authenticate_packet(tcp);
    return packet != 0 && find_entry_to_replace(packet) != nullptr;
  }

  // Marks a record as written. It differs from that of the ring's previous lap, and of a ring of zeros.
  static SYNTICK_INLINE uint64_t get_lap(uint64_t index) {
    return (index / kRecordCount + 1) % ProbeRecord::kLapCount;
  }

 private:
  // The packet as in `seen_packets`, where the lowest bit marks a completion. 0 unless it is a recent
  // probe's.
  SYNTICK_INLINE uint64_t authenticate_packet(const uint8_t* tcp) const {
    const bool is_syn = tcp[13] == kSyn;
    const uint32_t sequence = load_be32(tcp + 4) & ~1U;
    uint32_t stamp = load_be32(tcp + kProbeStampOffset);
    const auto kind = static_cast<ProbeKind>(sequence >> 1 & 3);
    if ((!is_syn && tcp[13] != kAck) || !has_probe_window(load_be16(tcp + 14)) ||
        load_be16(tcp + kProbeStampOffset - 2) != (kOptionTimestamps << 8 | 10) ||
        !authenticate_stamp(is_syn, sequence, kind, stamp) || is_before(stamp, min_stamp.load())) {
      return 0;
    }
    return uint64_t{stamp} << 32 | sequence | (is_syn ? 0 : 1);
  }

  // Turns the packet's TSval, in `stamp`, into the probe's stamp. False if the packet is no probe's.
  SYNTICK_INLINE bool authenticate_stamp(bool is_syn, uint32_t sequence, ProbeKind kind,
                                         uint32_t& stamp) const {
    for (const auto& words : keys) {
      const SipKey key{words[0].load(), words[1].load()};
      if (((key.low ^ sequence) & kProbeMarkerMask) != 0 || key.high == 0) continue;
      const uint32_t candidate = is_syn ? stamp : stamp - make_completion_offset(key, sequence);
      if (make_probe_sequence(key, candidate, kind) != sequence) continue;
      stamp = candidate;
      return true;
    }
    return false;
  }

  // Null for a packet that its bucket has, or may have evicted.
  SYNTICK_INLINE SharedWord<uint64_t>* find_entry_to_replace(uint64_t packet) {
    const auto sequence = static_cast<uint32_t>(packet);
    auto& bucket = seen_packets[(sequence >> 3) % kBucketCount ^ sequence % 2];
    SharedWord<uint64_t>* oldest = nullptr;
    int64_t max_age = 0;
    for (SharedWord<uint64_t>& entry : bucket) {
      const uint64_t other = entry.load();
      if (other == packet) return nullptr;
      const int64_t age = other == 0 ? INT64_MAX : static_cast<int64_t>(packet - other);
      if (age <= max_age) continue;
      max_age = age;
      oldest = &entry;
    }
    return oldest;
  }

  SYNTICK_INLINE void append_record(uint64_t bits) {
    const uint64_t index = __sync_fetch_and_add(&next_index.value, 1);
    records[index % kRecordCount].store(bits | get_lap(index));
  }
};

}  // namespace syntick
