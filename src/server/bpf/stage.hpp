// The state machine of a completion. Freestanding.
//
// A tc program cannot wait for Linux to handle a packet. Instead it queues a copy behind that packet in the
// CPU's backlog (backlog.hpp), and continues when the copy comes back with its next Stage.
//
//   kArrived ──(the flow has packets in the backlog)──► kRequeued
//      │                                                   │
//      ▼                                                   │
//   admission ◄────────────────────────────────────────────┴──────────────────────┐
//      ├─ the tuple has an old socket: an RST removes it ──► kTupleFreed ─────────┤
//      ├─ undecided: the process holds it ─┬─► kResubmit, kProbe or kReplace ─────┘
//      │                                   └─► kDeliver ──► Linux
//      ├─ Linux's own cookie ──► kConfirmLinuxCookie
//      ▼ accepted
//   a bare ACK opens the connection ──► kConfirm or kConfirmAndDeliver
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
  kDeliver = 7,  // to Linux, which resets it unless it has a connection after all
  kProbe = 8,    // send a keepalive on the tuple's connection
  kReplace = 9,  // discard that connection
};

// A packet's tc_index is kStageBase plus its Stage. Otherwise that field is 0, or a lower device's class.
inline constexpr uint32_t kStageBase = 0xf900;
inline constexpr uint32_t kMaxStageCount = 32;

// How a packet reaches the steering program.
enum class StageSource : uint8_t { kWire, kBacklog, kProcess };

SYNTICK_INLINE StageSource get_stage_source(Stage stage) {
  switch (stage) {
    case Stage::kArrived:
      return StageSource::kWire;
    case Stage::kResubmit:
    case Stage::kDeliver:
    case Stage::kProbe:
    case Stage::kReplace:
      return StageSource::kProcess;
    default:
      return StageSource::kBacklog;
  }
}

using Tag = Stage;

}  // namespace syntick::server
