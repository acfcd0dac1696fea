// What the firewall's part of the BPF programs shares with the process. Freestanding.
#pragma once

#include "packet/service_set.hpp"

namespace syntick::server {

inline constexpr uint32_t kLoopbackIndex = 1;

// The firewall's verdict on a handshake's SYN. The values are fixed, because their table outlives a release.
enum class SynVerdict : uint8_t {
  kUnknown = 0,
  // One packet is taking the handshake through the state machine, and other completions wait for it.
  kPending = 1,
  kAccepted = 2,
  // No packet is.
  kAcceptedEarlier = 4,
  kAcceptedLate = 5,  // by NFQUEUE, and the completion has not been submitted since
  kDropped = 6,
  kRejected = 7,  // netfilter answered with an RST or an ICMP error
};

// What the steering program may need in the host's netfilter, and only the process can add.
enum Prerequisite : uint8_t { kObserver, kNotrackTable, kZoneTable, kResyncTable, kPrerequisiteCount };

enum ObserverSocket : uint32_t {
  kSynListener,    // discards the reconstructed SYNs that have passed the rules
  kProcessSocket,  // is never stored, so it shows that the process exists
  kObserverSocketCount,
};

// How conntrack treats the ACK that opens a connection. NAT detaches the request socket of a packet in the
// original direction of an entry, whose port bpf_sk_assign_tcp_reqsk() leaves uninitialized.
enum class OpeningMethod : uint8_t {
  kPlain,      // without NAT, it has the entry of its SYN
  kUntracked,  // it has no entry
  kTracked,    // it is a reply of a temporary entry in kOpeningZone
};

// Outlives the process. The arrays of two are indexed by is_ipv4.
struct FirewallState {
  uint32_t generation;             // of the nftables ruleset that the process has checked
  uint32_t judged_generation;      // of the last one on which every self-test has a final result
  int32_t observer_priorities[2];  // in INPUT
  bool has_state_rules[2];         // of nftables, which use a packet's state or mark in conntrack
  bool has_legacy_filter[2];    // the program has met that table of iptables-legacy since the process read it
  bool is_legacy_stateless[2];  // none of its rules uses them
  bool is_requested[2][kPrerequisiteCount];
  // By service index: the method that has worked after the rules had refused the other one, or kPlain.
  OpeningMethod preferred_methods[kMaxServices];
  OpeningMethod test_method;          // of the latest self-test
  OpeningMethod refused_test_method;  // which the next one must not use, or kPlain
};
inline constexpr char kFirewallMapName[] = "firewall_state";

// The tables' chains precede the host's, because the first rule that selects a zone or none wins.
inline constexpr int kNotrackHookPriority = -63'994;
inline constexpr int kZoneHookPriority = -63'993;
// Just ahead of conntrack, it turns a segment with kDefaultZoneMark and kDisguisedSynFlags into a SYN.
inline constexpr int kResyncHookPriority = -201;
inline constexpr uint32_t kTcpFlagsOffset = 13;
inline constexpr uint8_t kDisguisedSynFlags = 0x18;  // PSH and ACK
inline constexpr uint16_t kOpeningZone = 63'993;
// The packet priorities of an opening ACK, which no packet from the wire has.
inline constexpr uint32_t kUntrackedPriority = 0xf9f9'f9f7;
inline constexpr uint32_t kTrackedPriority = 0xf9f9'f9f9;
// The marks of reconstructed segments for conntrack alone. A redirect would clear a priority.
inline constexpr uint32_t kOpeningZoneMark = 0xf9f9'f9f9;
inline constexpr uint32_t kDefaultZoneMark = 0xf9f9'f9f8;  // overrides a `notrack` on the loopback device

// The listeners to which the self-test has seen NAT send the services' ports. Its values are Endpoint.
inline constexpr char kRedirectMapName[] = "redirects";

SYNTICK_INLINE uint32_t make_redirect_key(uint32_t service_index, uint16_t port) {
  return service_index << 16 | port;
}

// Has the index of the service interface. libbpf binds it to every program.
#define SYNTICK_OWNER_SECTION ".rodata.owner"

// A socket that must yield its tuple to a new handshake, and that an RST did not remove.
struct StaleSocket {
  Flow flow;        // from the client to the socket
  int64_t time_ms;  // CLOCK_BOOTTIME
};

}  // namespace syntick::server
