// Freestanding: also compiled to BPF.
#pragma once

#include "admission/rules.hpp"
#include "admission/segment_history.hpp"

namespace syntick {

// An open connection yields its tuple to a new handshake only after its peer has ignored probes for this
// long, and the new client has then been heard again.
inline constexpr int64_t kMinSilenceMs = 1000;

// A segment that decide_admission() could not settle, as a DeferralHandler gets it. It has no payload.
struct Deferral {
  // Where the segment came from, in the server's own terms: a link-layer header or a tunnel peer.
  struct Origin {
    uint8_t bytes[20];
  };

  Segment segment;
  Origin origin;
  Endpoint public_endpoint;  // the destination that a cookie covers, before any destination NAT
  // kUnknownSegment, kOutsideWindow, kTupleInUse, kServerFull or kFirewallDropped.
  Reason reason;
  RetransmissionRecord retransmission;  // for kUnknownSegment
  int64_t time_ms;                      // when the segment was deferred
  int64_t last_receive_ms;  // for kTupleInUse: when the connection last got a segment in its window

  // For kTupleInUse: the server has repeated it, not the client. A new member would change a map's layout.
  SYNTICK_INLINE bool is_submission() const { return retransmission.is_repeat; }
  SYNTICK_INLINE void set_is_submission(bool value) { retransmission.is_repeat = value; }
  // Likewise: by its timestamp, it was sent before the connection's last segment.
  SYNTICK_INLINE bool precedes_connection() const { return retransmission.is_stream_head; }
  SYNTICK_INLINE void set_precedes_connection(bool value) { retransmission.is_stream_head = value; }

  SYNTICK_INLINE Segment make_bare_ack() const {
    Segment bare = segment;
    bare.flags = kAck;
    bare.payload_size = 0;
    return bare;
  }

  SYNTICK_INLINE Segment make_public_segment() const {
    Segment result = segment;
    result.flow.destination = public_endpoint.address;
    result.flow.destination_port = public_endpoint.port;
    return result;
  }
};

// The client answers it with a copy of `completion`. `timestamp` must not be before the SYN-ACK's.
SYNTICK_INLINE void make_client_keepalive(const Segment& completion, uint32_t timestamp, Segment& keepalive) {
  keepalive = {.flow = completion.flow.get_reverse(),
               .sequence = completion.acknowledgement - 1,
               .acknowledgement = completion.sequence,
               .flags = kAck};
  keepalive.options.has_timestamps = completion.options.has_timestamps;
  keepalive.options.timestamp_value = timestamp;
  keepalive.options.timestamp_echo = completion.options.timestamp_value;
}

}  // namespace syntick
