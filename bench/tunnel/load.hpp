// Keeps one UDP socket busy with SYNs over loopback, and counts and checks what comes back.
#pragma once

#include <functional>

#include "common/workload.hpp"
#include "tunnel/framing.hpp"
#include "tunnel/udp_socket.hpp"

namespace syntick::bench {

// The workload, packed beforehand so that sending costs only the system call.
struct PackedSends {
  PackedSends(const Workload& workload, DatagramFormat format, uint32_t datagrams_per_send);

  std::vector<std::vector<uint8_t>> payloads;
  uint32_t datagram_size = 0;
  uint32_t datagrams_per_send;
};

struct Target {
  const UdpSocket& socket;
  // Handles one receive call, and returns its number of datagrams.
  std::function<uint32_t()> serve_datagrams;
  std::function<bool(PacketView)> is_correct_reply;
};

// Serves on the calling thread, while two threads on other CPUs send and receive. Returns the packets that
// came back per second of the calling thread's CPU time, kernel included. Throws if a reply is wrong.
double measure_rate(const Target& target, const PackedSends& sends, std::chrono::milliseconds duration);

}  // namespace syntick::bench
