// Puts the cookie into Linux's SYN-ACKs. This runs in the egress program, which must not use the scratch.
#pragma once

#include "server/bpf/kernel/bit_fields.hpp"
#include "server/bpf/kernel/sockets.hpp"
#include "server/bpf/packet/frames.hpp"
#include "server/bpf/packet/rewritten_handshakes.hpp"

namespace syntick::server {

// A connection that a cookie opens has no saved SYN, and a deferred one must open while its cookie is valid.
SYNTICK_BPF_FUNCTION int needs_linux_opening(uint64_t listener_address) {
  constexpr uint32_t kMaxDeferredTimeoutCount = 6;  // 63 s
  const tcp_sock* listener = SYNTICK_CAST_KERNEL(tcp_sock, reinterpret_cast<const void*>(listener_address));
  return !can_take_cookies(listener) || get_deferred_timeout_count(listener) > kMaxDeferredTimeoutCount ||
         SYNTICK_READ_BIT_FIELD(listener, save_syn) != 0;
}

// True if the packet's last `tail_size` bytes are Fast Open's option, which only concerns later connections.
SYNTICK_INLINE bool ends_with_fast_open(__sk_buff* packet, uint32_t tail_size) {
  constexpr uint8_t kFastOpenKind = 34;
  uint8_t option[2]{};
  call_helper<BPF_FUNC_skb_load_bytes>(packet, packet->len - tail_size, option, sizeof(option));
  return option[0] == kFastOpenKind && tail_size - option[1] < 4;
}

// For the first SYN-ACK of the half-open `socket`, whose TCP header is `header`. Completes `entry` with what
// the rules and the listener have made of the SYN. False if the handshake must keep Linux's number.
SYNTICK_INLINE bool adopt_half_open_socket(__sk_buff* packet, bpf_sock* socket, const uint8_t* header,
                                           uint32_t header_size, bool is_ipv4, RewrittenHandshake& entry) {
  constexpr uint16_t kAccurateEcnFlags = 0x100 | kCwr;
  const auto* request = call_helper<BPF_FUNC_skc_to_tcp_request_sock, request_sock*>(socket);
  const int64_t now_ms = read_boot_time_ms();
  if (request == nullptr || header_size < entry.min_header_size ||
      (header_size > entry.max_header_size &&
       !ends_with_fast_open(packet, header_size - entry.max_header_size)) ||
      SYNTICK_READ_KERNEL(reinterpret_cast<const tcp_request_sock*>(request)->tfo_listener) ||
      (load_be16(header + 12) & kAccurateEcnFlags) != 0 ||
      now_ms - entry.time_ms > RewrittenHandshake::kLifetimeMs) {
    return false;
  }
  const uint16_t mss = SYNTICK_READ_KERNEL(request->mss);
  const uint64_t listener_address = get_listener_address(request);
  // Linux assigns no socket with a smaller MSS.
  if (mss < get_min_mss(is_ipv4) || needs_linux_opening(listener_address)) return false;
  const uint32_t mark = SYNTICK_READ_KERNEL(reinterpret_cast<const inet_request_sock*>(request)->ir_mark);
  const auto* listener = reinterpret_cast<const sock*>(listener_address);
  entry.mark = mark == 0 || mark == copy_from_kernel(SYNTICK_READ_KERNEL(listener->sk_mark)) ? 0 : mark;
  entry.handshake.client_mss = mss;
  entry.handshake.server.window = get_max(entry.handshake.server.window, load_be16(header + 14));
  entry.linux_sequence = load_be32(header + 4);
  entry.time_ms = now_ms;
  entry.state = RewriteState::kSent;
  return true;
}

// True if the rules have shown the host to be unsupported since the SYN arrived, perhaps by that very SYN.
SYNTICK_BPF_FUNCTION int has_met_obstacle(const bpf::Words<Flow>* client_flow) {
  const Context context;
  if (client_flow == nullptr) return false;
  const Flow& flow = bpf::get_value(client_flow);
  const ServiceMatch match =
      context.get_service_settings().services.find_service(flow.destination, flow.destination_port);
  return context.configuration->observations[match.index].client_obstacles != 0;
}

// For a SYN-ACK without IP options, of a half-open socket whose client has `client_flow` on the wire.
SYNTICK_BPF_FUNCTION int rewrite_syn_ack(__sk_buff* packet, const bpf::Words<Flow>* client_flow) {
  constexpr uint32_t kWindowOffset = 14;
  constexpr uint32_t kMssOffset = kTcpHeaderSize + 2;
  constexpr uint32_t kMaxSize = RewrittenHandshake::kMaxHeaderSize;
  if (client_flow == nullptr) return 0;
  const Flow& flow = bpf::get_value(client_flow);
  RewrittenHandshake* entry = find_value(rewritten_syns, flow);
  bpf_sock* socket = packet->sk;
  if (entry == nullptr || socket == nullptr) return 0;
  const uint32_t tcp_offset = flow.is_ipv4() ? kIpv4HeaderSize : kIpv6HeaderSize;
  alignas(8) uint8_t original[kMaxSize]{};
  const auto load_header = [&](uint64_t size) __attribute__((always_inline)) {
    return call_helper<BPF_FUNC_skb_load_bytes_relative>(packet, tcp_offset, original, size,
                                                         BPF_HDR_START_NET) == 0;
  };
  if (!load_header(kTcpHeaderSize) || load_be32(original + 8) != entry->get_sequence()) return 0;
  const uint32_t header_size = original[12] >> 4 << 2;
  if (entry->state == RewriteState::kPrepared &&
      (has_met_obstacle(client_flow) ||
       !adopt_half_open_socket(packet, socket, original, header_size, flow.is_ipv4(), *entry))) {
    erase_rewritten_handshake(flow);  // a retransmission may lack the option that was the reason
    return 0;
  }
  // The egress program of an upper device may have rewritten it already.
  const uint64_t size =
      bpf::clamp_size<kTcpHeaderSize + 4, kMaxSize>(get_min<uint32_t>(header_size, entry->max_header_size));
  if (load_be32(original + 4) != entry->linux_sequence || !load_header(size)) return 0;

  alignas(8) uint8_t header[kMaxSize];
  __builtin_memcpy(header, entry->header, kMaxSize);
  if (load_be32(header) != load_be32(original)) return 0;  // another CPU has reused the entry
  header[12] = original[12];
  // The cookie covers neither the window nor the server's MSS, so the listener and the rules set those.
  __builtin_memcpy(header + kWindowOffset, original + kWindowOffset, 4);  // with the checksum
  if (load_be16(original + kTcpHeaderSize) == kMssWord >> 16)
    store_be16(header + kMssOffset,
               get_min(load_be16(header + kMssOffset), load_be16(original + kMssOffset)));
  const uint32_t difference = call_helper<BPF_FUNC_csum_diff>(original, size, header, size, 0);
  const uint32_t offset = packet->len - header_size;
  return call_helper<BPF_FUNC_skb_store_bytes>(packet, offset, header, size, uint64_t{0}) == 0 &&
         call_helper<BPF_FUNC_l4_csum_replace>(packet, offset + kTcpChecksumOffset, uint64_t{0},
                                               uint64_t{difference}, uint64_t{0}) == 0;
}

// For the first SYN-ACK that the timer of `request` repeats. True if no other follows, or if the client's ACK
// has arrived: that client repeats no SYN, and waits for the end of TCP_DEFER_ACCEPT or of a full queue.
SYNTICK_INLINE bool is_first_repeat_required(const request_sock* request) {
  const tcp_sock* listener =
      SYNTICK_CAST_KERNEL(tcp_sock, reinterpret_cast<const void*>(get_listener_address(request)));
  return get_syn_ack_retry_limit(listener) < 2 ||
         SYNTICK_READ_BIT_FIELD(reinterpret_cast<const inet_request_sock*>(request), acked) != 0;
}

// For a SYN-ACK of a half-open socket. True for the first one that its timer repeats, if it has Linux's
// number. The client repeats its SYN at the same time, and a filter answers that with a cookie, so the client
// and its NAT would each adopt a different one (journal/bugs/two-numbers-after-lost-syn-ack.md).
SYNTICK_BPF_FUNCTION int may_cross_repeated_syn(__sk_buff* packet, const bpf::Words<Flow>* flow) {
  constexpr uint32_t kMaxAnswerJiffies = 2;
  bpf_sock* socket = packet->sk;
  if (socket == nullptr || flow == nullptr) return false;
  const Flow& client_flow = bpf::get_value(flow);
  const auto* request = call_helper<BPF_FUNC_skc_to_tcp_request_sock, request_sock*>(socket);
  // A timer is unlinked while it runs.
  if (request == nullptr || SYNTICK_READ_KERNEL(request->rsk_timer.entry.pprev) != nullptr) return false;
  const auto* tcp_request = reinterpret_cast<const tcp_request_sock*>(request);
  const uint32_t syn_jiffies =
      SYNTICK_READ_KERNEL(tcp_request->last_oow_ack_time);  // of the last repeated SYN
  if (find_value(rewritten_syns, client_flow) != nullptr || SYNTICK_READ_KERNEL(tcp_request->tfo_listener) ||
      SYNTICK_READ_BIT_FIELD(request, num_timeout) != 0 ||
      call_helper<BPF_FUNC_jiffies64, uint32_t>() - syn_jiffies <= kMaxAnswerJiffies ||
      is_first_repeat_required(request)) {
    return false;
  }
  const Context context;
  const ServiceSettings& services = context.get_service_settings();
  const ServiceMatch match =
      services.services.find_service(client_flow.destination, client_flow.destination_port);
  return match.is_service && services.policies[match.index] >= Policy::kIssueUnderFlood;
}

// For Linux's RST or SYN-ACK with `sequence`. True, once, if it follows a completion that the steering
// program has not seen, which therefore arrived on another interface.
SYNTICK_INLINE bool take_stray_completion(const Flow& client_flow, uint32_t sequence, bool is_reset) {
  RewrittenHandshake* entry = find_value(rewritten_syns, client_flow);
  if (entry == nullptr || entry->state != RewriteState::kSent ||
      !(is_reset ? entry->get_acknowledgement() == sequence : entry->has_invalid_completion))
    return false;
  entry->state = RewriteState::kAcknowledged;
  return true;
}

}  // namespace syntick::server
