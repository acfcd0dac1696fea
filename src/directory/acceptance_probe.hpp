// Finds out without a keyring whether any peer takes clients. Such a peer sends one byte to a connection that
// ends without a TLS handshake. One thread uses it, and nothing blocks.
#pragma once

#include <span>

#include "directory/sockets.hpp"

namespace syntick::directory {

class AcceptanceProbe {
 public:
  // Call it ten times a second. It stays with a peer that answers, and otherwise tries the next.
  bool has_accepting_peer(std::span<const Endpoint> peers, int64_t now_ms);

 private:
  FileDescriptor socket_;
  size_t peer_index_ = 0;
  int64_t attempt_end_ms_ = 0;
  int64_t answer_end_ms_ = 0;
};

// The peer's side, for an accepted socket. Returns false, and does nothing, unless it is a probe's.
bool answer_probe(int socket, bool is_accepting);

}  // namespace syntick::directory
