#pragma once

#include <deque>
#include <stop_token>

#include "base/counter.hpp"
#include "base/interface.hpp"
#include "flood/pacer.hpp"
#include "flood/packet_forger.hpp"
#include "flood/syn_shape.hpp"
#include "frames/xdp_socket.hpp"
#include "generator/supervisor.hpp"
#include "packet/ethernet.hpp"

namespace syntick::lab {

struct FrameFloodContext {
  const Population& population;
  const StartSignal& start_signal;
  Interface interface;
  MacAddress source_mac;
  MacAddress gateway_mac;
  uint32_t worker_count;
  const std::atomic<const SynShape*>& shape;  // null: as the plan says
};

// Sends one worker's share of every flood entry, on one queue of the interface.
class FrameSender {
 public:
  FrameSender(const FrameFloodContext& context, uint32_t worker_index);

  // Returns after the last entry has ended.
  void run_loop(const std::stop_token& stop_token);

  uint64_t get_sent_count() const { return sent_count_.get(); }

 private:
  struct Stream {
    PacketForger forger;
    Pacer pacer;
  };

  void send_batch(const PacketForger& forger, uint32_t count);
  xdp_desc write_frame(const ForgedPacket& packet);

  const FrameFloodContext& context_;
  XdpSocket socket_;
  Random random_;
  std::deque<Stream> streams_;
  std::vector<uint64_t> free_offsets_;
  Counter sent_count_;
};

}  // namespace syntick::lab
