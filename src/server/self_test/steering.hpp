// The steering program's part in the self-test.
#pragma once

#include "server/bpf/sockets.hpp"

namespace syntick::server {

// The self-test's flow finds a private listener, so this looks up the one that a client would find. Counts
// the reason if the result is false.
SYNTICK_BPF_FUNCTION int has_usable_listener(__sk_buff* packet) {
  const Context context;
  if (!context) return false;
  const Endpoint& endpoint = context.configuration->self_test.listener;
  bpf_sock* socket = find_socket(packet, {context.scratch->segment.flow.source, endpoint.address,
                                          kFirstSelfTestPort + kSelfTestPortCount, endpoint.port});
  if (socket == nullptr) {
    context.count_packet(Steering::kNoListener);
    return false;
  }
  const tcp_sock* listener = get_full_socket(socket);
  const bool is_usable = listener != nullptr && can_take_cookies(listener);
  release_socket(socket);
  if (!is_usable) context.count_packet(Steering::kLinuxHandshake);
  return is_usable;
}

}  // namespace syntick::server
