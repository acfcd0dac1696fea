// Answers the SYNs that the XDP program redirects from one or more receive queues.
#pragma once

#include <vector>

#include "base/file_descriptor.hpp"
#include "filter/bpf/abi.hpp"
#include "filter/filter.hpp"
#include "filter/xdp_socket.hpp"
#include "keyring/reader.hpp"
#include "node/worker_context.hpp"

namespace syntick {

class XdpWorker {
 public:
  XdpWorker(Filter& filter, KeyReader key_reader);

  // `socket` and `heartbeat` must outlive the worker.
  void add_queue(XdpSocket& socket, XdpHeartbeat& heartbeat);
  // Tells the program that this worker is alive, and gives it the current keys.
  void send_heartbeats();
  // On return, the program forwards SYNs and holds no keys.
  void run_loop(WorkerContext& context);

  // Frames that did not fit into a transmit ring.
  uint64_t get_transmit_drop_count() const { return transmit_drop_count_.get(); }

 private:
  struct Queue {
    XdpSocket* socket;
    XdpHeartbeat* heartbeat;
  };

  uint32_t process_batch(XdpSocket& socket, int64_t monotonic_ns);
  void withdraw_heartbeats();

  Filter& filter_;
  KeyReader key_reader_;
  std::vector<Queue> queues_;
  FileDescriptor poller_;
  Counter transmit_drop_count_;
};

}  // namespace syntick
