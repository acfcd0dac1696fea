// Freestanding: also compiled to BPF.
#pragma once

#include "admission/rules.hpp"
#include "admission/segment_history.hpp"

namespace syntick {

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
  int64_t last_receive_ms;              // unused; an upgrade inherits only maps with the same layout

  // For kTupleInUse: how many challenges without a nonce the server is to send.
  SYNTICK_INLINE uint8_t get_challenge_count() const { return retransmission.count; }
  SYNTICK_INLINE void set_challenge_count(uint8_t count) { retransmission.count = count; }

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

}  // namespace syntick
