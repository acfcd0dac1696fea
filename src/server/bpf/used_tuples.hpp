// Probes a connection whose tuple a new handshake claims.
#pragma once

#include "server/bpf/opening.hpp"
#include "server/bpf/upcalls.hpp"

namespace syntick::server {

SYNTICK_INLINE int send_keepalive(__sk_buff* packet, const Context& context, const tcp_sock* socket) {
  make_keepalive(socket, context.scratch->segment.flow, context.scratch->output);
  return send_reply(packet);
}

// For a completion whose tuple has a connection that has received nothing for `idle_ms`. Returns the verdict,
// which may be that of `send_probe()` or `replace_connection()`.
SYNTICK_INLINE int probe_used_tuple(__sk_buff* packet, const Context& context, uint64_t idle_ms,
                                    auto send_probe, auto replace_connection) {
  Scratch& scratch = *context.scratch;
  Deferral& deferral = scratch.deferral;
  deferral.last_receive_ms = scratch.now_ms - static_cast<int64_t>(idle_ms);
  bool is_abandoned = scratch.stage == Stage::kReplace;
  if (!is_abandoned && scratch.stage != Stage::kProbe) {
    // Also without a process: the next one finds it in the queue, and its client may never repeat it.
    const int verdict = defer_segment(packet, static_cast<uint32_t>(Reason::kTupleInUse));
    if (is_process_running(context)) return verdict;
    // Without the process's timer, each transmission of the new client becomes one probe.
    update_retransmission_record();
    const RetransmissionRecord& retransmission = deferral.retransmission;
    is_abandoned = retransmission.count == kMaxTransmissionCount &&
                   retransmission.age_ms >= kMinSilenceMs + kHistoryTickMs &&
                   idle_ms + kHistoryTickMs >= retransmission.age_ms;
    ++context.cpu_counts->decisions[static_cast<uint32_t>(is_abandoned ? Reason::kReplacedAbandoned
                                                                       : Reason::kProbePending)];
  }
  return is_abandoned ? replace_connection() : send_probe();
}

SYNTICK_INLINE int steer_used_tuple(__sk_buff* packet, const Context& context, const tcp_sock* socket,
                                    uint32_t reset_sequence) {
  const uint64_t idle_ms = uint64_t{get_idle_jiffies(socket)} * context.configuration->jiffy_us / 1000;
  return probe_used_tuple(
      packet, context, idle_ms,
      [&]() __attribute__((always_inline)) { return send_keepalive(packet, context, socket); },
      [&]() __attribute__((always_inline)) { return discard_socket(packet, reset_sequence, false); });
}

}  // namespace syntick::server
