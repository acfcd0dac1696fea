// The map of rewritten_handshakes.hpp, which the netfilter programs use too.
#pragma once

#include "bpf/helpers.hpp"
#include "server/abi/rewritten_handshake.hpp"

namespace syntick::server {

// By the client's flow on the wire. Cookies begin at 16,384 half-open sockets of a listener.
SYNTICK_BPF_MAP bpf::Map<BPF_MAP_TYPE_LRU_HASH, Flow, RewrittenHandshake, 1 << 15> rewritten_syns{};

}  // namespace syntick::server
