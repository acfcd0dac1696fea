// Lets idle workers find a worker whose queue is long. A flood from a few tuples reaches only one socket.
#pragma once

#include <atomic>
#include <span>

#include "tunnel/udp_socket.hpp"

namespace syntick {

// Lock-free, and makes a system call only when a worker's state changes.
class BacklogSignals {
 public:
  // One socket for each worker. They must outlive this object.
  explicit BacklogSignals(std::span<const UdpSocket> sockets);

  void set_backlogged(uint32_t worker_index, bool is_backlogged);
  // The socket of a backlogged worker, or nullptr. Searches from the one after `worker_index`.
  const UdpSocket* find_backlogged_socket(uint32_t worker_index) const;
  // Readable while any worker is backlogged.
  int get_descriptor() const { return backlog_count_.get(); }

 private:
  std::span<const UdpSocket> sockets_;
  std::vector<std::atomic<bool>> is_backlogged_;
  FileDescriptor backlog_count_;  // an eventfd semaphore
};

}  // namespace syntick
