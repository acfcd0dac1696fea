// A server of the game protocol on ordinary kernel sockets, with one thread.
#pragma once

#include <atomic>
#include <stop_token>
#include <vector>

#include "base/counter.hpp"
#include "base/file_descriptor.hpp"
#include "model/game_protocol.hpp"
#include "packet/address.hpp"

namespace syntick::lab {

struct ApplicationCounters {
  Counter accepted;
  Counter refused;    // of those
  Counter with_data;  // of those
};

class SocketApplication {
 public:
  // Listens with SO_REUSEPORT, so that several processes can share the connections and their descriptors.
  // `open_count` is that of all of them. A connection that is accepted at `max_connections` is reset.
  SocketApplication(std::span<const Endpoint> services, uint64_t max_connections,
                    std::atomic<uint64_t>& open_count);

  // Throws std::system_error if the process runs out of descriptors.
  void serve_clients(const std::stop_token& stop_token);

  // Thread-safe.
  const ApplicationCounters& get_counters() const { return counters_; }

 private:
  struct Socket {
    FileDescriptor descriptor;
    bool is_listener = false;
    bool has_data = false;
    GameRequestParser parser{};
    std::vector<uint8_t> unsent_bytes{};
  };

  void add_socket(FileDescriptor descriptor, bool is_listener);
  void set_events(int operation, int descriptor, uint32_t events) const;
  void accept_connections(int listener);
  bool reserve_connection();
  // These two return false if the connection has ended.
  bool serve_connection(Socket& connection);
  bool send_output(Socket& connection, bool was_blocked);

  uint64_t max_connections_;
  std::atomic<uint64_t>& open_count_;
  FileDescriptor epoll_;
  std::vector<Socket> sockets_;  // by descriptor
  std::vector<uint8_t> output_;
  ApplicationCounters counters_;
};

}  // namespace syntick::lab
