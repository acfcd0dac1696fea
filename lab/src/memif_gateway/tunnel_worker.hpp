// The memif gateway's thread towards the routers. Each filter has a tunnel socket of its own.
#pragma once

#include <deque>
#include <vector>

#include "gateway/router_table.hpp"
#include "gateway/router_writer.hpp"
#include "memif_gateway/queue_tasks.hpp"
#include "tunnel/tunnel_reader.hpp"

namespace syntick::lab {

struct TunnelOptions {
  Address listen_address{};
  std::vector<uint16_t> ports;        // by filter; any free one for the others
  std::vector<Address> client_hosts;  // see RouterTable
  DatagramFormat format;
  uint32_t datagrams_per_send = kMaxDatagramsPerSend;
  double max_server_flood_rate = 100'000;
};

class TunnelWorker {
 public:
  // The arguments but `options` must outlive the worker.
  TunnelWorker(const TunnelOptions& options, const FilterLinks& filters, const Population& population,
               std::deque<SendTask>& send_tasks, std::deque<ReceiveTask>& receive_tasks);

  // `edge` is the router's socket for the flood that crosses no filter, or has port 0. It is read if `time_s`
  // >= 0.
  void run_round(double time_s, const Endpoint& edge);

  // Any thread may call these.
  std::vector<Endpoint> list_endpoints() const;
  uint64_t get_unfiltered_sent_count() const { return unfiltered_sent_.get(); }
  uint64_t read_drop_count() const;

 private:
  struct Tunnel {
    Tunnel(const TunnelOptions& options, uint16_t port)
        : socket({options.listen_address, port}),
          writer(socket, options.format, options.datagrams_per_send) {}

    UdpSocket socket;
    TunnelReader reader{socket};
    RouterWriter writer;
  };

  // Its sequence numbers are random, so that a packet that meets an insertion is one of the router's.
  struct Stream {
    PacketForger forger;
    Pacer pacer;
  };

  void send_to_filter(uint16_t filter_index, const TunnelBatch& batch);
  void send_to_router(const FrameQueue::Frame& frame);
  void send_unfiltered_flood(double time_s, const Endpoint& edge);

  const FilterLinks& filters_;
  std::deque<SendTask>& send_tasks_;
  std::deque<ReceiveTask>& receive_tasks_;
  RouterTable routers_;
  std::deque<Tunnel> tunnels_;  // by filter
  Tunnel edge_tunnel_;
  std::vector<uint8_t> probe_segment_;
  std::deque<Stream> unfiltered_streams_;  // the share of the flood that the lab can deliver to the servers
  Random random_;
  Counter unfiltered_sent_;
};

}  // namespace syntick::lab
