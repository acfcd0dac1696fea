// Drops in XDP the forged ACKs and RSTs that the tc program would drop.
#pragma once

#include "directory/bpf/decisions.hpp"
#include "server/bpf/completion/cookies.hpp"
#include "server/bpf/completion/records.hpp"
#include "server/bpf/completion/revoked_keys.hpp"
#include "server/bpf/kernel/sockets.hpp"
#include "server/bpf/xdp/context.hpp"

namespace syntick::server {

// Above the rate at which the tc program samples unknown segments for its process.
inline constexpr RateLimit kPassedSegmentLimit{2000, 256};

// True if the scratch's flow has only a listener that takes cookies, and no cookie of Linux's own. `packet`
// has no IP options.
SYNTICK_INLINE bool is_unknown_to_linux(xdp_md* frame, const Scratch& scratch, const uint8_t* packet,
                                        const uint8_t* tcp) {
  bpf_sock* socket = find_socket(frame, scratch.segment.flow);
  if (socket == nullptr) return false;
  const tcp_sock* listener = socket->state == BPF_TCP_LISTEN ? get_full_socket(socket) : nullptr;
  const bool is_unknown =
      listener != nullptr && can_take_cookies(listener) &&
      call_helper<BPF_FUNC_tcp_check_syncookie>(socket, packet, kIpv6HeaderSize, tcp, kTcpHeaderSize) != 0;
  release_socket(socket);
  return is_unknown;
}

// A real client retransmits, and only then does the tc program need to see its segment.
SYNTICK_BPF_FUNCTION int record_first_transmission() {
  const Context context;
  return !update_history(context, false).is_repeat;
}

// For the scratch's segment. Returns the verdict.
SYNTICK_BPF_FUNCTION int handle_parsed_segment(xdp_md* frame) {
  const XdpContext context;
  if (!update_keys_per_tick(context)) return XDP_PASS;
  Scratch& scratch = *context.scratch;
  Segment& segment = scratch.segment;
  const bool is_reset = (segment.flags & (kRst | kSyn)) == kRst;
  if ((!is_reset && !segment.is_completion_candidate()) ||
      context.get_service_settings().policies[scratch.service_index] <= Policy::kStock ||
      may_have_socket(*context.floods, segment.flow)) {
    return XDP_PASS;
  }
  const uint8_t* packet = bpf::get_packet_pointer(frame->data) + kEthernetHeaderSize;
  const uint8_t* end = bpf::get_packet_pointer(frame->data_end);
  const uint32_t tcp_offset = segment.flow.is_ipv4() ? kIpv4HeaderSize : kIpv6HeaderSize;
  const uint8_t* options = packet + tcp_offset + kTcpHeaderSize;
  const uint32_t options_size = segment.payload_offset - tcp_offset - kTcpHeaderSize;
  if (options > end) return XDP_PASS;
  segment.options = {};
  if (options_size == 12 && options + 12 <= end && load_be32(options) == kTimestampsWord) {
    segment.options.has_timestamps = true;
    segment.options.timestamp_echo = load_be32(options + 8);
  }
  const bool is_unusual =
      segment.tcp_offset != tcp_offset || (options_size != 0 && !segment.options.has_timestamps);
  set_public_flow(context);
  if (is_unusual) return XDP_PASS;
  if (!is_reset && has_valid_cookie()) {
    mark_tuple_used();  // the segments behind it in this batch would find no socket yet
    return XDP_PASS;
  }
  if (context.cpu_state->passed_segment_bucket.take_tokens(kPassedSegmentLimit, scratch.now_ms))
    return XDP_PASS;
  // The tc program resets this client, which may never repeat its ACK.
  if (is_bare_ack(segment) && has_revoked_cookie(is_process_running(context))) return XDP_PASS;
  if (directory::is_peer_session(segment.flow)) return XDP_PASS;
  // In this order, the cache misses in the history and in the socket table can overlap.
  if ((!is_reset && !record_first_transmission()) ||
      !is_unknown_to_linux(frame, scratch, packet, options - kTcpHeaderSize))
    return XDP_PASS;

  record_if_probe(frame, scratch);
  context.count_packet(Outcome::kSegment);
  if (is_reset) {
    context.count_packet(TrafficKind::kRst);
    context.count_packet(Reason::kNotCompletion);
    context.count_packet(Steering::kNotCompletion);
  } else {
    ++context.cpu_counts->invalid_completions;
    context.count_packet(TrafficKind::kAck);
    context.count_packet(Reason::kSearchBudgetExhausted);
  }
  count_frame(XdpResult::kDropped);
  return XDP_DROP;
}

}  // namespace syntick::server
