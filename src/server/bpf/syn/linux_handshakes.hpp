// Remembers the handshakes that Linux has answered. It discards them early if its queue is crowded or a qdisc
// drops a repeated SYN-ACK, and would then reset a client that is already connected
// (journal/bugs/late-completion-reset-at-onset.md).
//
// An entry must never outlive the opening of its connection, or a replay would open a second one. So any
// other packet of the client that reaches Linux or leaves it erases the entry, whatever its numbers. Those
// on another interface would go unnoticed, so a host that has one restores nothing.
#pragma once

#include "server/bpf/kernel/bit_fields.hpp"
#include "server/bpf/kernel/sockets.hpp"
#include "server/bpf/packet/client_hash.hpp"
#include "server/bpf/syn/flood_holds.hpp"
#include "server/bpf/syn/other_interfaces.hpp"

struct sock_common___handshakes {
  sock* skc_listener;
};
struct request_sock___handshakes {
  uint16_t mss;
};
struct inet_request_sock___handshakes {
  uint16_t snd_wscale : 4, rcv_wscale : 4, tstamp_ok : 1, sack_ok : 1, wscale_ok : 1, ecn_ok : 1;
};
struct tcp_request_sock___handshakes {
  bool tfo_listener;
  bool req_usec_ts;
  uint8_t accecn_ok : 1;
};

namespace syntick::server {

struct LinuxHandshake {
  uint64_t fingerprint;        // of the socket's flow and the completion's ACK number; 0 until the SYN-ACK
  uint64_t first_fingerprint;  // if Linux has answered a copy of the SYN after a discard; otherwise 0
  uint32_t sequence;           // of the completion
  uint32_t end_s;              // on CLOCK_BOOTTIME
  uint16_t client_mss;
  uint8_t client_window_scale;
  uint8_t server_window_scale;
  bool sack_permitted;
  bool has_timestamps;
  bool has_ecn;
};

struct LinuxHandshakes {
  static constexpr uint32_t kBucketBitCount = 14;
  static constexpr uint32_t kBucketSize = 8;
  static constexpr uint32_t kEntryCount = kBucketSize << kBucketBitCount;
  static constexpr uint32_t kLifetimeS = 121;

  static SYNTICK_INLINE uint32_t get_tag(const Flow& flow) { return hash_client(flow) | 1; }
  static SYNTICK_INLINE uint64_t get_first_index(uint32_t tag) {
    return make_opaque<uint64_t>(tag >> (32 - kBucketBitCount)) % (1 << kBucketBitCount) * kBucketSize;
  }

  uint32_t tags[kEntryCount];  // 0 if unused; apart from `entries`, because every packet reads them
  LinuxHandshake entries[kEntryCount];
  uint32_t crowding_end_s;  // kLifetimeS after a listener last had many half-open connections
};
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_ARRAY, uint32_t, LinuxHandshakes, 1> linux_syn_acks{};
SYNTICK_BPF_PERSISTENT(linux_syn_acks);

SYNTICK_INLINE uint32_t get_boot_time_s() {
  return call_helper<BPF_FUNC_ktime_get_boot_ns, uint64_t>() / 1'000'000'000;
}

SYNTICK_BPF_FUNCTION uint64_t fingerprint_handshake(const bpf::Words<Flow>* flow, uint32_t acknowledgement) {
  const SharedState* state = find_value(admission_state, 0);
  if (state == nullptr || flow == nullptr) return 0;
  return hash_flow(state->hash_key, bpf::get_value(flow), acknowledgement);
}

// kEntryCount if `tag` has no entry.
SYNTICK_BPF_FUNCTION uint32_t find_handshake_index(uint32_t tag) {
  const LinuxHandshakes* table = find_value(linux_syn_acks, 0);
  if (table == nullptr) return LinuxHandshakes::kEntryCount;
  const uint64_t first_index = LinuxHandshakes::get_first_index(tag);
  const uint32_t* tags = &table->tags[first_index];
  SYNTICK_UNROLL
  for (uint32_t offset = 0; offset < LinuxHandshakes::kBucketSize; ++offset) {
    if (tags[offset] == tag) return first_index + offset;
  }
  return LinuxHandshakes::kEntryCount;
}

// Here and below, `flow` is from the client.
SYNTICK_INLINE LinuxHandshake* find_linux_handshake(const Flow& flow) {
  const auto index = make_opaque<uint64_t>(find_handshake_index(LinuxHandshakes::get_tag(flow)));
  LinuxHandshakes* table = find_value(linux_syn_acks, 0);
  return table == nullptr || index >= LinuxHandshakes::kEntryCount ? nullptr : &table->entries[index];
}

SYNTICK_BPF_FUNCTION int erase_linux_handshake(uint32_t tag) {
  LinuxHandshakes* table = find_value(linux_syn_acks, 0);
  if (table == nullptr) return 0;
  uint32_t* tags = &table->tags[LinuxHandshakes::get_first_index(tag)];
  SYNTICK_UNROLL
  for (uint32_t offset = 0; offset < LinuxHandshakes::kBucketSize; ++offset) {
    if (tags[offset] == tag) tags[offset] = 0;
  }
  return 0;
}

// For a SYN that may create a half-open socket. Takes the entry of `tag`, an unused one or the oldest.
SYNTICK_BPF_FUNCTION int reserve_linux_handshake(uint32_t tag) {
  LinuxHandshakes* table = find_value(linux_syn_acks, 0);
  if (table == nullptr) return 0;
  const uint32_t now_s = get_boot_time_s();
  const auto index = make_opaque<uint64_t>(find_handshake_index(tag));
  if (index < LinuxHandshakes::kEntryCount && now_s < table->entries[index].end_s) {
    LinuxHandshake& entry = table->entries[index];
    if (entry.first_fingerprint == 0) entry.first_fingerprint = entry.fingerprint;
    entry.fingerprint = 0;
    entry.end_s = now_s + LinuxHandshakes::kLifetimeS;
    return 0;
  }
  erase_linux_handshake(tag);
  const uint64_t first_index = LinuxHandshakes::get_first_index(tag);
  uint32_t* tags = &table->tags[first_index];
  LinuxHandshake* entries = &table->entries[first_index];
  uint64_t min_rank = UINT64_MAX;  // with the offset in its low bits
  SYNTICK_UNROLL
  for (uint32_t offset = 0; offset < LinuxHandshakes::kBucketSize; ++offset) {
    const uint64_t end_s = tags[offset] == 0 ? 0 : entries[offset].end_s;
    min_rank = get_min(min_rank, end_s * LinuxHandshakes::kBucketSize + offset);
  }
  const uint64_t offset = make_opaque(min_rank) % LinuxHandshakes::kBucketSize;
  entries[offset].fingerprint = 0;
  entries[offset].first_fingerprint = 0;
  entries[offset].end_s = now_s + LinuxHandshakes::kLifetimeS;
  __sync_lock_test_and_set(&tags[offset], tag);
  return 0;
}

// From the client, after this host's NAT. A half-open socket has its listener's address family.
SYNTICK_INLINE Flow get_socket_flow(const bpf_sock* socket, Flow flow) {
  flow.source_port = __builtin_bswap16(socket->dst_port);
  flow.destination_port = make_opaque(socket->src_port);
  if (flow.is_ipv4()) {
    flow.source.words[3] = make_opaque(socket->dst_ip4);
    flow.destination.words[3] = make_opaque(socket->src_ip4);
    return flow;
  }
  SYNTICK_UNROLL
  for (uint32_t index = 0; index < 4; ++index) {
    flow.source.words[index] = make_opaque(socket->dst_ip6[index]);
    flow.destination.words[index] = make_opaque(socket->src_ip6[index]);
  }
  return flow;
}

// Linux discards handshakes early from half of the backlog, and a qdisc or ring holds at least 256 SYN-ACKs.
// The limits here are half of those.
SYNTICK_BPF_FUNCTION int record_crowding(uint64_t listener_address) {
  constexpr uint32_t kMaxCount = 128;
  const tcp_sock* listener = SYNTICK_CAST_KERNEL(tcp_sock, reinterpret_cast<const void*>(listener_address));
  LinuxHandshakes* table = find_value(linux_syn_acks, 0);
  if (table == nullptr || get_half_open_count(listener) <= get_min(get_backlog(listener) / 4, kMaxCount))
    return 0;
  const uint32_t end_s = get_boot_time_s() + LinuxHandshakes::kLifetimeS;
  if (table->crowding_end_s != end_s) table->crowding_end_s = end_s;  // all CPUs share the cache line
  return 0;
}

// For a SYN-ACK of the half-open `socket`. The numbers are those of its completion.
SYNTICK_INLINE void record_linux_handshake(__sk_buff* packet, bpf_sock* socket, const Flow& flow,
                                           uint32_t sequence, uint32_t acknowledgement) {
  const auto* request = call_helper<BPF_FUNC_skc_to_tcp_request_sock, tcp_request_sock___handshakes*>(socket);
  LinuxHandshake* entry = find_linux_handshake(flow);
  // The application has the data of a Fast Open SYN, and a second connection would continue it.
  if (request == nullptr || entry == nullptr || entry->fingerprint != 0 ||
      SYNTICK_READ_KERNEL(request->tfo_listener) || SYNTICK_READ_KERNEL(request->req_usec_ts)) {
    return;
  }
  if (has_other_interface(packet)) return;
  const auto* common = reinterpret_cast<const sock_common___handshakes*>(request);
  record_crowding(reinterpret_cast<uint64_t>(copy_from_kernel(SYNTICK_READ_KERNEL(common->skc_listener))));
  if (__builtin_preserve_field_info(request->accecn_ok, /* BPF_CORE_FIELD_EXISTS */ 2) &&
      SYNTICK_READ_BIT_FIELD(request, accecn_ok)) {
    return;  // BPF cannot select Accurate ECN
  }
  const uint16_t mss = SYNTICK_READ_KERNEL(reinterpret_cast<const request_sock___handshakes*>(request)->mss);
  if (mss < get_min_mss(flow.is_ipv4())) return;  // Linux assigns no socket with such an MSS
  const auto* options = reinterpret_cast<const inet_request_sock___handshakes*>(request);
  const bool has_ecn = SYNTICK_READ_BIT_FIELD(options, ecn_ok);  // a repeated SYN may omit it
  if (entry->sequence != sequence || entry->has_ecn != has_ecn) entry->first_fingerprint = 0;
  entry->sequence = sequence;
  entry->client_mss = mss;
  entry->client_window_scale = SYNTICK_READ_BIT_FIELD(options, wscale_ok) != 0
                                   ? SYNTICK_READ_BIT_FIELD(options, snd_wscale)
                                   : kNoWindowScale;
  entry->server_window_scale = SYNTICK_READ_BIT_FIELD(options, rcv_wscale);
  entry->sack_permitted = SYNTICK_READ_BIT_FIELD(options, sack_ok);
  entry->has_timestamps = SYNTICK_READ_BIT_FIELD(options, tstamp_ok);
  entry->has_ecn = has_ecn;
  entry->fingerprint = fingerprint_handshake(bpf::get_words(flow), acknowledgement);
}

// The entry whose SYN-ACK the scratch's segment acknowledges, if a flood can explain its discard; otherwise
// null. Here and below, `local_flow` is the segment's flow after this host's NAT, and has no connection.
SYNTICK_INLINE const LinuxHandshake* find_acknowledged_handshake(__sk_buff* packet, const Scratch& scratch,
                                                                 const bpf::Words<Flow>* local_flow) {
  const LinuxHandshakes* table = find_value(linux_syn_acks, 0);
  const LinuxHandshake* entry = find_linux_handshake(scratch.segment.flow);
  const uint32_t now_s = get_boot_time_s();
  if (table == nullptr || entry == nullptr || now_s >= entry->end_s ||
      (now_s >= table->crowding_end_s && !has_flood_hold(scratch))) {
    return nullptr;
  }
  const uint64_t fingerprint = fingerprint_handshake(local_flow, scratch.segment.acknowledgement);
  if (fingerprint != entry->fingerprint && fingerprint != entry->first_fingerprint) return nullptr;
  return has_other_interface(packet) ? nullptr : entry;
}

// True if the scratch's segment has overtaken the completion of a handshake that Linux has discarded.
SYNTICK_BPF_FUNCTION int precedes_linux_completion(__sk_buff* packet, const bpf::Words<Flow>* local_flow) {
  const Scratch* scratch = find_value(scratch_map, 0);
  if (scratch == nullptr) return false;
  const LinuxHandshake* entry = find_acknowledged_handshake(packet, *scratch, local_flow);
  return entry != nullptr && is_before(entry->sequence, scratch->segment.sequence);
}

// Sets the scratch's handshake if its segment is such a completion.
SYNTICK_BPF_FUNCTION int restore_linux_handshake(__sk_buff* packet, const bpf::Words<Flow>* local_flow) {
  Scratch* scratch = find_value(scratch_map, 0);
  if (scratch == nullptr) return false;
  const Segment& segment = scratch->segment;
  const LinuxHandshake* entry = find_acknowledged_handshake(packet, *scratch, local_flow);
  if (entry == nullptr || entry->sequence != segment.sequence) return false;
  const bool has_timestamps = entry->has_timestamps && segment.options.has_timestamps;
  if (has_timestamps && segment.options.timestamp_echo == 0) return false;  // the server's clock is unknown
  scratch->handshake = {.server = scratch->epoch.keys.keys[0].server,
                        .client_mss = entry->client_mss,
                        .syn_timestamp = 0,
                        .client_window_scale = entry->client_window_scale,
                        .sack_permitted = entry->sack_permitted,
                        .has_timestamps = has_timestamps,
                        .has_ecn = entry->has_ecn,
                        .profile_index = 0,
                        .live_key_index = kMaxLiveKeys};
  scratch->handshake.server.window_scale = entry->server_window_scale;
  scratch->is_restored = true;
  return true;
}

}  // namespace syntick::server
