// The memory that the process shares with the BPF programs through which it observes its host. Unlike the
// steering program, these end with the process. Freestanding.
#pragma once

#include "cookie/cookie.hpp"
#include "packet/service_set.hpp"
#include "server/abi/interfaces.hpp"

namespace syntick::server {

struct AckSample {
  Flow flow;
  uint32_t sequence;
  uint32_t acknowledgement;
};

// Where a service's handshakes have arrived since the process last cleared this.
struct Arrivals {
  uint32_t has_own_arrival;  // on one of the server's interfaces
  uint32_t other_interface_index;
  Address other_source;  // of the first handshake on that interface
  // An ACK without a connection on another interface. The index is written last.
  AckSample ack;
  uint32_t ack_interface_index;
};

struct BypassState {
  InterfaceTable interfaces;
  ServiceSet services;
  Arrivals arrivals[kMaxServices];
};

// The self-test's segment at one point of the receive path.
struct Checkpoint {
  Endpoint destination;
  uint32_t mark;
  bool is_translated;    // by conntrack's destination NAT
  uint8_t socket_state;  // of the socket that is assigned to the packet, or 0
  bool is_last;          // set by the process: the segment is dropped here
  bool is_reached;       // written after the other members
};

struct Trace {
  Checkpoint before_prerouting;
  Checkpoint after_prerouting;
  Checkpoint listener;  // has only its destination
  bool is_reset;        // the host has answered with an RST
};

struct TracerState {
  uint16_t source_port;
  bool has_lost_syn;  // which may still arrive
  // Of the traced segment.
  Endpoint source;
  uint32_t sequence;
  uint32_t acknowledgement;
  Trace trace;
};

}  // namespace syntick::server
