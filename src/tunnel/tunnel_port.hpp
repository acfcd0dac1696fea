// One worker's end of the tunnel on a filter or server: serves allowed peers, each in its own format.
#pragma once

#include <vector>

#include "base/counter.hpp"
#include "base/endpoint.hpp"
#include "tunnel/tunnel_reader.hpp"
#include "tunnel/tunnel_writer.hpp"

namespace syntick {

struct TunnelOptions {
  std::vector<Prefix> peers;  // empty: loopback only
  uint32_t datagrams_per_send = kMaxDatagramsPerSend;
};

struct TunnelCounters {
  Counter datagrams_received;
  Counter datagrams_refused;  // from peers that are not allowed
  Counter datagrams_sent;
  Counter sends;
  Counter send_errors;
};

// Used like a TunnelReader and a TunnelWriter. Allocates only in its constructor.
class alignas(64) TunnelPort {
 public:
  // `socket` must outlive the port.
  TunnelPort(const UdpSocket& socket, const TunnelOptions& options);

  // Maps all 11 MiB of buffers now, so that no traffic can raise the process's memory or cause a page fault.
  void prefault_memory() {
    reader_.prefault_memory();
    writer_.prefault_memory();
  }

  bool receive_datagrams() { return reader_.receive_datagrams(); }
  // Skips and counts the batches of peers that are not allowed.
  const TunnelBatch* read_batch();

  // The writer's destination index for `peer`, valid until the next call of this function or read_batch().
  uint32_t find_destination(const Endpoint& peer);
  void write_packet(const Endpoint& peer, PacketView packet) {
    writer_.write_packet(find_destination(peer), packet);
  }
  void flush_packets();

  TunnelReader& get_reader() { return reader_; }
  TunnelWriter& get_writer() { return writer_; }
  int get_descriptor() const { return descriptor_; }
  // Any thread may read these.
  const TunnelCounters& get_counters() const { return counters_; }

 private:
  // More peers than this still work: they replace each other, at the cost of smaller sends.
  static constexpr uint32_t kMaxPeers = 64;
  // The UDP payload that fits the minimum IPv6 MTU.
  static constexpr uint32_t kMinBundleSize = 1232;

  struct Peer {
    Endpoint endpoint;
    DatagramFormat format;
  };

  bool is_allowed(const Address& address) const;
  void adopt_format(const TunnelBatch& batch);

  int descriptor_;
  std::vector<Prefix> allowed_prefixes_;
  TunnelReader reader_;
  TunnelWriter writer_;
  std::vector<Peer> peers_;
  uint32_t last_index_ = 0;
  uint32_t eviction_index_ = 0;
  TunnelCounters counters_;
};

}  // namespace syntick
