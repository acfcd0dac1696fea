// The sequence numbers that fit a TCP socket.
#pragma once

#include "bpf/helpers.hpp"
#include "packet/parse.hpp"

namespace syntick::server {

// A connection's or handshake's position in its two streams.
struct SocketWindow {
  static constexpr uint32_t kSequenceSlack = 1 << 26;  // above any default receive buffer

  uint32_t receive_next;
  uint32_t oldest_acknowledgement;  // that a delayed segment may have
  // The end of the queued data. On a fast path an ACK can arrive before Linux has advanced SND.NXT.
  uint32_t send_limit;

  SYNTICK_INLINE bool contains_acknowledgement(const Segment& segment) const {
    return segment.acknowledgement - oldest_acknowledgement <= send_limit - oldest_acknowledgement;
  }

  // False if `segment` may belong to a newer connection on the tuple, whose cookie is uniformly random.
  SYNTICK_INLINE bool contains(const Segment& segment, uint32_t backward_slack = kSequenceSlack,
                               uint32_t forward_slack = kSequenceSlack) const {
    return contains_acknowledgement(segment) &&
           segment.sequence - (receive_next - backward_slack) <= backward_slack + forward_slack;
  }
};

// `connection` is a tcp_sock, which each BPF object declares for itself.
SYNTICK_INLINE SocketWindow get_window(const auto* connection) {
  // Linux's own limit for old acknowledgements (RFC 5961 section 5.2).
  const uint64_t acknowledged_size = SYNTICK_READ_KERNEL(connection->bytes_acked);
  const uint32_t max_window = SYNTICK_READ_KERNEL(connection->max_window);
  const uint32_t slack = acknowledged_size < max_window ? acknowledged_size : max_window;
  return {SYNTICK_READ_KERNEL(connection->rcv_nxt), SYNTICK_READ_KERNEL(connection->snd_una) - slack,
          SYNTICK_READ_KERNEL(connection->write_seq)};
}

}  // namespace syntick::server
