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
// Sends keepalives after `idle_s`, and ends the connection if the peer's kernel has not answered 3 s later.
void set_keepalive(int socket, int idle_s);
inline constexpr int kSubscriberKeepaliveS = 1;
inline constexpr int kPublisherKeepaliveS = 7;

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
  // Readable while a socket is ready.
  int get_descriptor() const { return descriptor_.get(); }

 private:
  FileDescriptor descriptor_;
};

}  // namespace syntick::directory
