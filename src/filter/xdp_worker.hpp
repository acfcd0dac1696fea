// Sends the heartbeats of some receive queues, and answers the SYNs that the XDP program redirects from them.
#pragma once

#include <atomic>
#include <mutex>
#include <vector>

#include "base/file_descriptor.hpp"
#include "filter/bpf/abi.hpp"
#include "filter/filter.hpp"
#include "filter/xdp_queue_socket.hpp"
#include "keyring/reader.hpp"
#include "node/worker_context.hpp"

namespace syntick {

// Makes the program return the SYNs of these queues, and erases their keys.
void withdraw_heartbeats(std::span<XdpHeartbeat* const> heartbeats);

class XdpWorker {
 public:
  struct Queue {
    XdpHeartbeat* heartbeat;
    QueueSocket* socket = nullptr;        // null with offload
    QueueSocket* reply_socket = nullptr;  // `socket`, or that of another queue of this worker
  };

  XdpWorker(Filter& filter, KeyReader key_reader);

  // Thread-safe. On return the worker no longer uses its previous queues.
  void set_queues(std::vector<Queue> queues);
  // On return, the program forwards SYNs and holds no keys.
  void run_loop(WorkerContext& context);

  // True once the program has been given keys.
  bool has_written_keys() const { return has_written_keys_; }
  // Frames that were to be sent, and those of them that did not fit into a transmit ring.
  uint64_t get_reply_count() const { return reply_count_.get(); }
  uint64_t get_transmit_drop_count() const { return transmit_drop_count_.get(); }

 private:
  void send_heartbeats();
  // Returns how long the worker may sleep.
  int64_t poll_queues();
  uint32_t process_batch(const Queue& queue, int64_t monotonic_ns);
  void release_queues();

  Filter& filter_;
  KeyReader key_reader_;
  FileDescriptor poller_;
  std::atomic<bool> has_written_keys_{false};
  Counter reply_count_;
  Counter transmit_drop_count_;

  std::atomic<bool> is_update_pending_{false};  // makes a busy worker leave mutex_ to set_queues
  std::mutex mutex_;                            // for the following members, the sockets and key_reader_
  std::vector<Queue> queues_;
  int64_t next_heartbeat_ns_ = 0;
  bool is_stopped_ = false;
};

}  // namespace syntick
