// A server of the game protocol on ordinary kernel sockets, with one thread.
#pragma once

#include <stop_token>
#include <vector>

#include "base/counter.hpp"
#include "base/file_descriptor.hpp"
#include "model/game_protocol.hpp"
#include "packet/address.hpp"

namespace syntick::lab {

class SocketApplication {
 public:
  // Listens with SO_REUSEPORT, so that several processes can share the connections and their descriptors.
  explicit SocketApplication(std::span<const Endpoint> services);

  // Throws std::system_error if the process runs out of descriptors.
  void serve_clients(const std::stop_token& stop_token);

  // Thread-safe.
  uint64_t get_accepted_count() const { return accepted_count_.get(); }

 private:
  struct Socket {
    FileDescriptor descriptor;
    bool is_listener = false;
    GameRequestParser parser{};
    std::vector<uint8_t> unsent_bytes{};
  };

  void add_socket(FileDescriptor descriptor, bool is_listener);
  void set_events(int operation, int descriptor, uint32_t events) const;
  void accept_connections(int listener);
  // These two return false if the connection has ended.
  bool serve_connection(Socket& connection);
  bool send_output(Socket& connection, bool was_blocked);

  FileDescriptor epoll_;
  std::vector<Socket> sockets_;  // by descriptor
  std::vector<uint8_t> output_;
  Counter accepted_count_;
};

}  // namespace syntick::lab
