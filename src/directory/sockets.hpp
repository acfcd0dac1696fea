// The TCP sockets of feeds. Every function throws std::system_error.
#pragma once

#include <span>
#include <vector>

#include "base/endpoint.hpp"
#include "base/file_descriptor.hpp"

namespace syntick::directory {

// Nonblocking. An unspecified IPv6 address accepts both families.
FileDescriptor open_listener(const Endpoint& endpoint);
// Nonblocking, and not yet connected. Its keepalives end it 4 s after the peer's kernel last answered.
FileDescriptor start_connection(const Endpoint& endpoint);
void configure_accepted_socket(int socket);

uint8_t get_tcp_state(int socket);
// Also clears it.
int take_socket_error(int socket);
// Of a connected socket's route, including what the path has reported.
uint16_t get_path_mtu(int socket);

// A level-triggered epoll instance. A descriptor leaves it when it is closed.
class Poller {
 public:
  Poller();

  // Adds `socket`, or changes its `events`.
  void watch_socket(int socket, uint32_t events, uint64_t id) const;
  // Does not block.
  std::vector<uint64_t> list_ready_ids() const;

 private:
  FileDescriptor descriptor_;
};

}  // namespace syntick::directory
