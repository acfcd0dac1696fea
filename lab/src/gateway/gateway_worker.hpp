// One thread's forwarding between a tunnel socket and one queue of a node's veth.
#pragma once

#include <chrono>

#include "base/counter.hpp"
#include "frames/xdp_socket.hpp"
#include "gateway/router_table.hpp"
#include "gateway/router_writer.hpp"
#include "tunnel/tunnel_reader.hpp"

namespace syntick::lab {

struct GatewayOptions {
  std::string interface_name;
  DatagramFormat format;
  uint32_t datagrams_per_send = kMaxDatagramsPerSend;
  uint32_t flush_interval_us = 250;
};

struct GatewayCounters {
  Counter to_node;
  Counter syns_to_node;
  Counter segments_to_node;
  Counter from_node;
  Counter syn_acks_from_node;
  Counter queue_delay_us;
  Counter overdue;
  Counter unroutable;
};

class alignas(64) GatewayWorker {
 public:
  // The arguments must outlive the worker.
  GatewayWorker(const GatewayOptions& options, const UdpSocket& socket, RouterTable& routers,
                uint32_t queue_index);

  // Forwards a bounded number of packets, and sleeps if no more are queued.
  void run_round();

  int get_frame_descriptor() const { return frame_socket_.get_descriptor(); }
  // Any thread may call these.
  uint64_t read_frame_drop_count() const { return frame_socket_.read_receive_drop_count(); }
  const GatewayCounters& get_counters() const { return counters_; }

 private:
  using Clock = std::chrono::steady_clock;

  void send_to_node(const TunnelBatch& batch, int64_t delay_ns);
  xdp_desc write_frame(PacketView packet, MacAddress source);
  void wait_for_free_frames(size_t count);
  void receive_from_node();
  void send_to_router(const xdp_desc& frame);
  uint64_t count_frames() const { return counters_.to_node.get() + counters_.from_node.get(); }
  void wait_for_next_round(bool has_input, uint64_t frame_count);

  const GatewayOptions& options_;
  const UdpSocket& tunnel_socket_;
  RouterTable& routers_;
  TunnelReader reader_;
  RouterWriter writer_;
  XdpSocket frame_socket_;
  std::vector<uint64_t> free_offsets_;  // of frames to transmit
  bool has_unsent_frames_ = false;
  Clock::time_point flush_deadline_;
  GatewayCounters counters_;
};

}  // namespace syntick::lab
