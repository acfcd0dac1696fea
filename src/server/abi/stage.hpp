// The stages of a completion. Freestanding.
//
// A tc program cannot wait for Linux to handle a packet. Instead it queues a copy behind that packet in the
// CPU's backlog (bpf/packet/backlog.hpp), and continues when the copy comes back with its next Stage.
//
//   kArrived ──(the flow has packets in the backlog)──► kRequeued ────────────────┐
//      ▼                                                                          │
//   admission (admission/rules.hpp) ◄─────────────────────────────────────────────┤
//      ├─ the tuple has an old socket: an RST removes it ──► kTupleFreed ─────────┤
//      ├─ undecided: the process holds it ─┬─► kResubmit or kChallenge ───────────┤
//      │                                   └─► kDeliver or kRefuse ──► reset      │
//      ├─ Linux's own cookie ──► kConfirmLinuxCookie                              │
//      ▼ accepted                                                                 │
//   the firewall, if there is one (bpf/completion/state_machine.hpp)              │
//      ├─ another CPU has the flow, or another packet the handshake ──► kWaiting ─┘
//      ▼ netfilter gets the reconstructed SYN, unless it has accepted the real one
//   kSynSent
//      ├─ dropped: the process holds the completion
//      ├─ rejected ──► reset
//      ▼ accepted: conntrack, if it has an entry, gets the SYN-ACK
//   kTracked ──(conntrack missed it)──► kTrackedOnInterface ──(again)──► kPickedUp
//      │◄──────────────────────────────────────┴────────────────────────────┘
//      ├─ beside NAT, the ACK may need a reversed entry ──► kReversed
//      ▼ a bare ACK opens the connection ◄───────────────────────┘
//   kConfirm or kConfirmAndDeliver
//
// The stages from kSynSent to kReversed repeat admission first, because the sockets may have changed.
#pragma once

#include "packet/bytes.hpp"

namespace syntick::server {

// The values are fixed, because packets are in flight while one release's program replaces another's.
enum class Stage : uint8_t {
  kArrived = 0,
  kRequeued = 1,
  kTupleFreed = 2,
  kConfirm = 3,             // finds out whether the completion opened a connection
  kConfirmAndDeliver = 4,   // the same, and the completion was reduced to a bare ACK
  kConfirmLinuxCookie = 5,  // the same for Linux's own cookie
  kResubmit = 6,
  kDeliver = 7,    // to Linux, which resets it unless it has a connection after all
  kChallenge = 8,  // send the completion's client a challenge without a nonce
  kRefuse = 10,    // reset the client of a completion that cannot be held any longer
  kWaiting = 11,
  kSynSent = 12,
  kTracked = 14,             // the SYN-ACK went through the loopback device
  kTrackedOnInterface = 15,  // it went through the service interface
  kPickedUp = 16,            // conntrack got an ACK instead, as in the middle of a connection
  kBacklogFull = 17,         // the backlog has refused its second pass, so the process must hold it
  kReversed = 24,            // conntrack has got the server's ACK for a reversed entry
};

// A packet's tc_index is kStageBase plus its Stage. Otherwise that field is 0, or a lower device's class.
inline constexpr uint32_t kStageBase = 0xf900;
inline constexpr uint32_t kMaxStageCount = 32;
// Added to the Stage, it sends a packet through the backlog twice, and so behind those that are queued next.
inline constexpr uint32_t kSecondPassFlag = kMaxStageCount;
// The tc_index of a reconstructed segment that no rule after conntrack needs to see.
inline constexpr uint32_t kConntrackOnlyIndex = kStageBase - 1;
// The tc_index of a reconstructed SYN that NAT forwards. It must not reach the listener.
inline constexpr uint32_t kForwardedSynIndex = kStageBase - 2;
// The tc_index of a forwarded completion whose SYN the rules have accepted, although conntrack has lost it.
inline constexpr uint32_t kHostCheckedIndex = kStageBase - 8;
// The tc_index of a probe's completion that is to go on only if NAT forwards it.
inline constexpr uint32_t kProbeIndex = kStageBase - 9;

// The tc_index of Linux's RST to a completion that has arrived on another interface.
inline constexpr uint32_t kStrayResetIndex = kStageBase - 19;

// How a packet reaches the steering program.
enum class StageSource : uint8_t { kWire, kBacklog, kProcess };

SYNTICK_INLINE StageSource get_stage_source(Stage stage) {
  switch (stage) {
    case Stage::kArrived:
      return StageSource::kWire;
    case Stage::kResubmit:
    case Stage::kDeliver:
    case Stage::kChallenge:
    case Stage::kRefuse:
      return StageSource::kProcess;
    default:
      return StageSource::kBacklog;
  }
}

// False if admission has seen the packet before, and must not count it again.
SYNTICK_INLINE bool is_first_admission(Stage stage) {
  return stage == Stage::kArrived || stage == Stage::kRequeued;
}

}  // namespace syntick::server
