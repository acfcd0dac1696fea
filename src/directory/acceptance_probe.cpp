#include "directory/acceptance_probe.hpp"

#include <netinet/tcp.h>
#include <sys/socket.h>

#include <system_error>

namespace syntick::directory {

bool AcceptanceProbe::has_accepting_peer(std::span<const Endpoint> peers, int64_t now_ms) try {
  constexpr int64_t kAttemptIntervalMs = 500;
  constexpr int64_t kAnswerLifetimeMs = 2000;
  if (socket_.is_open() && get_tcp_state(socket_.get()) == TCP_ESTABLISHED) shutdown(socket_.get(), SHUT_WR);
  if (uint8_t answer = 0; socket_.is_open() && recv(socket_.get(), &answer, 1, 0) == 1) {
    answer_end_ms_ = now_ms + kAnswerLifetimeMs;
    socket_ = {};
    --peer_index_;
  }
  if (now_ms >= attempt_end_ms_ && !peers.empty()) {
    attempt_end_ms_ = now_ms + kAttemptIntervalMs;
    socket_ = start_connection(peers[peer_index_++ % peers.size()]);
  }
  return now_ms < answer_end_ms_;
} catch (const std::system_error&) {
  return now_ms < answer_end_ms_;  // the next attempt is with another peer
}

bool answer_probe(int socket, bool is_accepting) {
  uint8_t byte = 1;
  if (recv(socket, &byte, 1, MSG_PEEK) != 0) return false;
  if (is_accepting) send(socket, &byte, 1, MSG_NOSIGNAL);
  return true;
}

}  // namespace syntick::directory
