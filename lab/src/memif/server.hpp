// The server end of a memif link. It reads and writes the client's buffers directly, as a network card does,
// and needs no DPDK. It trusts its client.
#pragma once

#include <array>
#include <chrono>
#include <memory>
#include <string>
#include <vector>

#include "base/file_descriptor.hpp"
#include "memif/ring.hpp"

namespace syntick::lab {

// The rings stay mapped for this object's lifetime, even after the client has died.
class MemifConnection {
 public:
  // Runs the handshake. Throws if the client disconnects or stalls.
  explicit MemifConnection(FileDescriptor socket);
  MemifConnection(const MemifConnection&) = delete;
  MemifConnection& operator=(const MemifConnection&) = delete;

  // False once the client has closed its port or died. Makes a system call.
  bool is_connected() const;

  std::vector<MemifRing> rings_to_client;  // by queue
  std::vector<MemifRing> rings_from_client;

 private:
  static constexpr uint32_t kMaxRegionCount = 256;

  FileDescriptor socket_;
  std::vector<std::shared_ptr<void>> mappings_;
  std::array<uint8_t*, kMaxRegionCount> regions_{};
};

class MemifServer {
 public:
  // Creates the socket, and removes it on destruction.
  explicit MemifServer(std::string socket_path);
  MemifServer(const MemifServer&) = delete;
  MemifServer& operator=(const MemifServer&) = delete;
  ~MemifServer();

  // Returns null if no client connects within `timeout`.
  std::unique_ptr<MemifConnection> accept_client(std::chrono::milliseconds timeout);

 private:
  std::string socket_path_;
  FileDescriptor listener_;
};

}  // namespace syntick::lab
