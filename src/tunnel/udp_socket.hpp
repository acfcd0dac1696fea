// The UDP socket under a tunnel, and waiting for sockets.
#pragma once

#include <poll.h>

#include <chrono>
#include <span>
#include <vector>

#include "base/file_descriptor.hpp"
#include "packet/address.hpp"
#include "responder/shedder.hpp"

namespace syntick {

// Has UDP_GRO, receive timestamps and the largest buffers that the process may set.
class UdpSocket {
 public:
  // Port 0 selects a free port. Throws std::system_error.
  explicit UdpSocket(const Endpoint& local) : UdpSocket(local, false) {}

  // `count` sockets on one port. Socket i receives from the source ports that equal i modulo `count`.
  static std::vector<UdpSocket> bind_shared(const Endpoint& local, uint32_t count);
  // `count` sockets on free consecutive ports, which a bind_shared() receiver spreads evenly.
  static std::vector<UdpSocket> bind_consecutive(const Address& address, uint32_t count);

  int get_descriptor() const { return descriptor_.get(); }
  const Endpoint& get_local_endpoint() const { return local_; }

  struct BufferState {
    uint32_t used_size;
    uint32_t capacity;
    uint32_t drop_count;  // sends that found the buffer full; a segmented send counts once

    uint32_t get_fill_share() const {
      return capacity == 0 ? 0 : static_cast<uint32_t>(divide_share(used_size, capacity));
    }
  };
  BufferState read_receive_buffer() const;
  uint32_t read_drop_count() const { return read_receive_buffer().drop_count; }

 private:
  UdpSocket(const Endpoint& local, bool is_shared);

  FileDescriptor descriptor_;
  Endpoint local_;
};

// Sleeps until a descriptor is ready, a signal arrives or `timeout` expires.
void wait_for_input(std::span<pollfd> descriptors, std::chrono::nanoseconds timeout);
void wait_for_input(const UdpSocket& socket, std::chrono::nanoseconds timeout);

}  // namespace syntick
