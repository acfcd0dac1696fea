// Has the kernel drop SYNs before a tunnel worker's queue, when the worker cannot even read them all. The
// queue then keeps room for completions and sessions (journal/tunnel-early-drop.md).
#pragma once

#include <cstdint>

#include "tunnel/udp_socket.hpp"

namespace syntick {

// What a worker did with its own socket in an interval. A message is a datagram, or a segmented send.
struct WorkerLoad {
  int64_t duration_ns = 0;
  int64_t busy_ns = 0;
  uint64_t received_message_count = 0;
  uint64_t dropped_message_count = 0;  // by the kernel, for any reason
  uint64_t packet_count = 0;
  uint64_t shed_count = 0;
};

// Pure.
class EarlyDropController {
 public:
  static constexpr int64_t kIntervalNs = 250'000'000;

  // Call after each interval of at least kIntervalNs. Returns whether get_pass_share() has changed.
  bool update(const WorkerLoad& load);
  // Of the messages that hold only SYNs; 1 while nothing is dropped early.
  double get_pass_share() const { return pass_share_; }
  bool is_dropping() const { return pass_share_ < 1; }

 private:
  double pass_share_ = 1;
  // Decaying sums. A shed message counts as part of an answer.
  double busy_ns_ = 0;
  double answer_count_ = 0;
  bool has_overflowed_ = false;  // in the previous interval
};

// Makes `socket` receive only a random `pass_share` of the messages that hold nothing but SYNs. Needs no
// privilege. If the kernel refuses, `socket` receives everything.
void set_early_drop(const UdpSocket& socket, double pass_share);

}  // namespace syntick
