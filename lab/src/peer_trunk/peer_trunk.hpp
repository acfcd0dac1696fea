// Joins this machine's switch of the peer network (lab/runner/peer_network.py) to the other machines'. The
// switch has a TAP device as a port, and its IPv4 packets cross the machines' network in tunnel bundles.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <thread>
#include <vector>

#include "base/counter.hpp"
#include "base/file_descriptor.hpp"
#include "gateway/router_writer.hpp"
#include "tunnel/tunnel_reader.hpp"

namespace syntick::lab {

struct PeerTrunkConfig {
  Endpoint listen{};
  std::string namespace_path;
  std::string interface_name;
  Address first_node_address{};  // the others follow it
  std::vector<Endpoint> trunks;  // of each node's machine
  uint32_t flush_interval_us = 1000;
  DatagramFormat format;
  uint32_t datagrams_per_send = kMaxDatagramsPerSend;
};

class PeerTrunk {
 public:
  // Moves the calling thread into the switch's network namespace.
  explicit PeerTrunk(const PeerTrunkConfig& config);

  std::map<std::string, uint64_t> read_counters() const;

 private:
  void run_round();
  bool send_frames();
  bool receive_packets();
  // The number of nodes if the address is none of theirs.
  uint32_t find_node_index(const uint8_t* ipv4_address) const;

  const PeerTrunkConfig config_;
  UdpSocket socket_;
  TunnelReader reader_{socket_};
  RouterWriter writer_;
  FileDescriptor device_;
  Counter sent_, received_, unroutable_;
  std::jthread thread_;
};

}  // namespace syntick::lab
