// What the clients sent and received. Each worker writes `connections-SHARD.bin` and `requests-SHARD.bin`:
// arrays of the structures below, little endian, without padding or header, in no particular order.
// Times are seconds from t = 0 as the client saw them, so they include the emulated path delay.
// A time is NaN if its event never happened.
#pragma once

#include <cstdint>
#include <limits>

#include "model/syn_layout.hpp"

namespace syntick::lab {

inline constexpr double kNever = std::numeric_limits<double>::quiet_NaN();

enum class ConnectionKind : uint8_t {
  kAttempt,    // from clients.arrival_rate
  kSession,    // opened before t = 0
  kProbe,      // from a probe entry
  kAuxiliary,  // the abandoned first connection of a reuse_tuple probe, or the source of a replay flood
  kBot,        // from a flood of the kind idle_connection
};

inline constexpr uint32_t kNoAddressIndex = UINT32_MAX;

// Values from kReset on mean a broken connection. They may follow a correct response.
enum class ConnectionOutcome : uint8_t {
  kOk,               // every request got the correct response
  kConnectTimeout,   // no SYN-ACK within 10 s
  kNoFreePort,       // never started: a shortfall of the generator
  kReset,            // by the server, before the client's FIN
  kResponseTimeout,  // a request was unanswered for 30 s (5 s for probes that expect rejection)
  kWrongByte,        // a missing, repeated, altered, reordered or unrequested byte, or an early FIN
  kSegmentOverMss,
  kSegmentOverWindow,
};

struct ConnectionRecord {
  double scheduled_s = kNever;     // when the first SYN was due
  double first_syn_s = kNever;     // when it was sent; retransmissions follow at 1, 3 and 7 s
  double syn_ack_s = kNever;       // first acceptable SYN-ACK
  double completion_s = kNever;    // final ACK and first request sent; later than syn_ack_s if held
  double acknowledged_s = kNever;  // first request byte acknowledged: a server has accepted
  double response_s = kNever;      // last byte of the correct first response
  double end_s = kNever;           // when `outcome` was decided
  uint64_t tuple_hash = 0;         // the router's ECMP hash of `flow`
  Flow flow{};                     // client to service: 16 + 16 address bytes, 2 + 2 port bytes
  uint32_t index = 0;              // of the session, the probe entry or the flood entry
  uint32_t address_index = 0;      // in the address pool; kNoAddressIndex for a bot
  float rtt_s = 0;
  uint32_t sent_segment_count = 0;  // after the SYNs, retransmissions included
  uint16_t mss = 0;
  ConnectionKind kind = ConnectionKind::kAttempt;
  ConnectionOutcome outcome = ConnectionOutcome::kOk;
  Stack stack = Stack::kWindows;
  uint8_t syn_count = 0;
  bool is_impaired = false;     // the client path lost or reordered a packet before the first response
  uint8_t paws_drop_count = 0;  // saturates
  uint32_t reserved = 0;
};
static_assert(sizeof(ConnectionRecord) == 128);

// One for every session request from t = 0 on.
struct RequestRecord {
  double scheduled_s = kNever;
  double response_s = kNever;
  uint32_t session_index = 0;  // ConnectionRecord::index of its session, which has the RTT and the flow
  bool is_impaired = false;  // the client path lost or reordered a packet from scheduled_s - 3 to response_s
  bool is_final = false;     // the last request, sent on every session after duration_s
  uint16_t reserved = 0;
};
static_assert(sizeof(RequestRecord) == 24);

}  // namespace syntick::lab
