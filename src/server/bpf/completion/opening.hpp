// Opens the connection of an accepted completion.
#pragma once

#include "server/bpf/completion/cookies.hpp"
#include "server/bpf/completion/firewall_steps.hpp"

namespace syntick::server {

// The kernel's struct bpf_tcp_req_attrs.
struct ConnectionAttributes {
  uint32_t timestamp_value;
  uint32_t timestamp_echo;
  uint16_t client_mss;
  uint8_t server_window_scale;
  uint8_t client_window_scale;
  uint8_t has_ecn;
  uint8_t has_window_scale;
  uint8_t sack_permitted;
  uint8_t has_timestamps;
  uint8_t reserved[4];
};

extern "C" __attribute__((section(".ksyms"))) int bpf_sk_assign_tcp_reqsk(__sk_buff* packet, sock* listener,
                                                                          ConnectionAttributes* attributes,
                                                                          int size);

// The application may get no data before the completion is recorded, or a connection that it closed at once
// could be replayed. So only a bare ACK opens a connection, and anything more follows as the confirming copy.
// That also keeps CWR from selecting Accurate ECN.
SYNTICK_BPF_FUNCTION Verdict prepare_completion(__sk_buff* packet) {
  constexpr uint8_t kReservedAndAeMask = 0x0f;
  const Context context;
  Scratch* scratch = context.scratch;
  const Segment& segment = scratch->segment;
  const bool is_plain = segment.payload_size == 0 && segment.flags == kAck && !scratch->is_fragment &&
                        (get_tcp_header(*scratch)[12] & kReservedAndAeMask) == 0;
  if ((!is_plain || scratch->handshake.has_ecn) && !verify_checksums(packet)) {
    context.count_packet(Outcome::kBadChecksum);
    return kDrop;
  }
  if (!requeue_copy(packet, *scratch, is_plain ? Stage::kConfirm : Stage::kConfirmAndDeliver))
    return postpone_completion(packet);
  const bool has_new_echo = advance_ecn_echo(*scratch);
  if (!apply_opening_method(packet) && !has_new_echo && is_plain) return kMayOpen;
  return substitute_output(packet) ? kMayOpen : kDrop;
}

// The acknowledgement numbers of the completions that were just given to TCP. Direct-mapped.
struct RecentOpenings {
  uint32_t acknowledgements[1 << 16];
};
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_ARRAY, uint32_t, RecentOpenings, 1> recent_openings{};

SYNTICK_INLINE uint32_t* find_recent_opening(const Flow& flow) {
  RecentOpenings* table = find_value(recent_openings, 0);
  return table == nullptr ? nullptr : &table->acknowledgements[hash_client(flow) >> 16];
}

SYNTICK_INLINE Verdict open_connection(__sk_buff* packet, const Context& context, tcp_sock* listener) {
  Scratch& scratch = *context.scratch;
  if (scratch.stage == Stage::kResubmit) update_handshake_flags(kResubmitted);
  if (const Verdict verdict = check_firewall(packet, Destination::kListener); verdict != kMayOpen)
    return verdict;
  if (const Verdict verdict = prepare_completion(packet); verdict != kMayOpen) return verdict;
  const Handshake& handshake = scratch.handshake;
  const bool has_window_scale = handshake.client_window_scale != kNoWindowScale;
  ConnectionAttributes attributes{
      .timestamp_value = scratch.segment.options.timestamp_value,
      .timestamp_echo = find_initial_timestamp(),
      .client_mss = handshake.client_mss,
      .server_window_scale = has_window_scale ? handshake.server.window_scale : uint8_t{0},
      .client_window_scale = has_window_scale ? handshake.client_window_scale : uint8_t{0},
      .has_ecn = handshake.has_ecn,
      .has_window_scale = has_window_scale,
      .sack_permitted =
          handshake.sack_permitted && SYNTICK_READ_KERNEL(get_namespace(packet)->ipv4.sysctl_tcp_sack),
      .has_timestamps = handshake.has_timestamps,
      .reserved = {}};
  if (bpf_sk_assign_tcp_reqsk(packet, reinterpret_cast<sock*>(listener), &attributes, sizeof(attributes)) !=
      0) {
    context.count_packet(Steering::kOpenFailed);
    return kDrop;
  }
  if (scratch.socket_mark != 0) packet->mark = scratch.socket_mark;  // for tcp_fwmark_accept
  if (uint32_t* opening = find_recent_opening(scratch.segment.flow))
    *opening = scratch.segment.acknowledgement;
  record_opening_attempt(packet);
  context.count_packet(Reason::kAccepted);
  return kPass;
}

}  // namespace syntick::server
