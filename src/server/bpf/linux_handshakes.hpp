// Remembers the handshakes that Linux has answered. It discards them early if its queue is crowded or a qdisc
// drops a repeated SYN-ACK, and would then reset a client that is already connected
// (journal/bug-late-completion-reset-at-onset.md).
#pragma once

#include "server/bpf/sockets.hpp"

struct request_sock___handshakes {
  uint16_t mss;
};
struct inet_request_sock___handshakes {
  uint16_t snd_wscale : 4, rcv_wscale : 4, tstamp_ok : 1, sack_ok : 1, wscale_ok : 1, ecn_ok : 1;
};
struct tcp_request_sock___handshakes {
  bool tfo_listener;
};

// The arguments of the builtin select the byte offset, the byte size and the two shifts.
#define SYNTICK_READ_BIT_FIELD(object, member)                               \
  read_bit_field(object, __builtin_preserve_field_info((object)->member, 0), \
                 __builtin_preserve_field_info((object)->member, 1),         \
                 __builtin_preserve_field_info((object)->member, 4),         \
                 __builtin_preserve_field_info((object)->member, 5))

namespace syntick::server {

SYNTICK_INLINE uint8_t read_bit_field(const void* object, uint32_t offset, uint32_t size, uint32_t left_shift,
                                      uint32_t right_shift) {
  uint64_t bits = 0;
  call_helper<BPF_FUNC_probe_read_kernel>(&bits, size, static_cast<const uint8_t*>(object) + offset);
  return bits << left_shift >> right_shift;
}

struct LinuxHandshake {
  uint64_t fingerprint;  // of the flow and `sequence`
  uint32_t sequence;     // these two are the completion's
  uint32_t acknowledgement;
  uint32_t end_s;  // on CLOCK_BOOTTIME
  uint16_t client_mss;
  uint8_t client_window_scale;
  uint8_t server_window_scale;
  bool sack_permitted;
  bool has_timestamps;
  bool has_ecn;
  bool is_completed;  // by Linux, so a further completion is a replay
};

// Indexed by Linux's sequence number, which is random. Only uncompleted entries compete for a bucket.
struct LinuxHandshakes {
  static constexpr uint32_t kBucketCount = 1 << 14;
  static constexpr uint32_t kBucketSize = 8;
  static constexpr uint32_t kLifetimeS = 121;

  LinuxHandshake buckets[kBucketCount][kBucketSize];
};
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_ARRAY, uint32_t, LinuxHandshakes, 1> linux_syn_acks{};
SYNTICK_BPF_PERSISTENT(linux_syn_acks);

SYNTICK_INLINE LinuxHandshake* find_handshake_bucket(uint32_t acknowledgement) {
  LinuxHandshakes* table = find_value(linux_syn_acks, 0);
  return table == nullptr
             ? nullptr
             : table->buckets[make_opaque<uint64_t>(acknowledgement) % LinuxHandshakes::kBucketCount];
}

SYNTICK_BPF_FUNCTION uint64_t fingerprint_handshake(const bpf::Words<Flow>* flow, uint32_t sequence) {
  const SharedState* state = find_value(admission_state, 0);
  return state == nullptr || flow == nullptr ? 0 : hash_flow(state->hash_key, bpf::get_value(flow), sequence);
}

// The index in its bucket of the entry with `acknowledgement`, or else of the entry to replace.
SYNTICK_BPF_FUNCTION uint32_t find_handshake_index(uint32_t acknowledgement) {
  const LinuxHandshake* bucket = find_handshake_bucket(acknowledgement);
  if (bucket == nullptr) return 0;
  uint64_t min_rank = UINT64_MAX;  // with the index in its low bits
  SYNTICK_UNROLL
  for (uint32_t index = 0; index < LinuxHandshakes::kBucketSize; ++index) {
    const LinuxHandshake& entry = bucket[index];
    if (entry.acknowledgement == acknowledgement) return index;
    min_rank = get_min(
        min_rank, (uint64_t{!entry.is_completed} << 32 | entry.end_s) * LinuxHandshakes::kBucketSize + index);
  }
  return min_rank % LinuxHandshakes::kBucketSize;
}

SYNTICK_INLINE LinuxHandshake* select_handshake_entry(uint32_t acknowledgement) {
  const uint64_t index =
      make_opaque<uint64_t>(find_handshake_index(acknowledgement)) % LinuxHandshakes::kBucketSize;
  LinuxHandshake* bucket = find_handshake_bucket(acknowledgement);
  return bucket == nullptr ? nullptr : &bucket[index];
}

SYNTICK_INLINE uint32_t get_boot_time_s() {
  return call_helper<BPF_FUNC_ktime_get_boot_ns, uint64_t>() / 1'000'000'000;
}

// For a SYN-ACK of the request socket `socket`. The other arguments are those of its completion on the wire.
SYNTICK_INLINE void record_linux_handshake(bpf_sock* socket, const Flow& flow, uint32_t sequence,
                                           uint32_t acknowledgement) {
  const auto* request = call_helper<BPF_FUNC_skc_to_tcp_request_sock, tcp_request_sock___handshakes*>(socket);
  LinuxHandshake* entry = select_handshake_entry(acknowledgement);
  // The application has the data of a Fast Open SYN, and a second connection would continue it.
  if (request == nullptr || entry == nullptr || entry->acknowledgement == acknowledgement ||
      SYNTICK_READ_KERNEL(request->tfo_listener))
    return;
  const uint16_t mss = SYNTICK_READ_KERNEL(reinterpret_cast<const request_sock___handshakes*>(request)->mss);
  if (mss < get_min_mss(flow.is_ipv4())) return;  // Linux assigns no socket with such an MSS
  const auto* options = reinterpret_cast<const inet_request_sock___handshakes*>(request);
  entry->fingerprint = 0;  // another CPU may be reading the entry
  bpf::discard_loaded_values();
  entry->sequence = sequence;
  entry->acknowledgement = acknowledgement;
  entry->end_s = get_boot_time_s() + LinuxHandshakes::kLifetimeS;
  entry->client_mss = mss;
  entry->client_window_scale = SYNTICK_READ_BIT_FIELD(options, wscale_ok) != 0
                                   ? SYNTICK_READ_BIT_FIELD(options, snd_wscale)
                                   : kNoWindowScale;
  entry->server_window_scale = SYNTICK_READ_BIT_FIELD(options, rcv_wscale);
  entry->sack_permitted = SYNTICK_READ_BIT_FIELD(options, sack_ok);
  entry->has_timestamps = SYNTICK_READ_BIT_FIELD(options, tstamp_ok);
  entry->has_ecn = SYNTICK_READ_BIT_FIELD(options, ecn_ok);
  entry->is_completed = false;
  entry->fingerprint = fingerprint_handshake(bpf::get_words(flow), sequence);
}

// For a segment that fits a half-open socket of Linux.
SYNTICK_BPF_FUNCTION int complete_linux_handshake(uint32_t acknowledgement) {
  LinuxHandshake* entry = select_handshake_entry(acknowledgement);
  if (entry != nullptr && entry->acknowledgement == acknowledgement) entry->is_completed = true;
  return 0;
}

// Sets the scratch's handshake if its segment completes one that Linux began and has not completed.
SYNTICK_BPF_FUNCTION int restore_linux_handshake() {
  Scratch* scratch = find_value(scratch_map, 0);
  if (scratch == nullptr) return false;
  const Segment& segment = scratch->segment;
  const LinuxHandshake* entry = select_handshake_entry(segment.acknowledgement);
  if (entry == nullptr || entry->acknowledgement != segment.acknowledgement ||
      entry->sequence != segment.sequence || entry->is_completed || get_boot_time_s() >= entry->end_s ||
      entry->fingerprint != fingerprint_handshake(bpf::get_words(segment.flow), segment.sequence)) {
    return false;
  }
  scratch->handshake = {.server = scratch->epoch.keys.keys[0].server,
                        .client_mss = entry->client_mss,
                        .syn_timestamp = 0,
                        .client_window_scale = entry->client_window_scale,
                        .sack_permitted = entry->sack_permitted,
                        .has_timestamps = entry->has_timestamps && segment.options.has_timestamps,
                        .has_ecn = entry->has_ecn,
                        .profile_index = 0,
                        .live_key_index = kMaxLiveKeys};
  scratch->handshake.server.window_scale = entry->server_window_scale;
  return true;
}

}  // namespace syntick::server
