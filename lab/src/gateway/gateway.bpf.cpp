// Hands each frame that a node sends to the gateway's socket on that queue.
#include "bpf/helpers.hpp"

namespace syntick::lab {

SYNTICK_BPF_LICENSE;
SYNTICK_BPF_MAP bpf::Map<BPF_MAP_TYPE_XSKMAP, uint32_t, uint32_t, 256> sockets{};

SYNTICK_BPF_SECTION("xdp") long redirect_frame(xdp_md* context) {
  return bpf::call_helper<BPF_FUNC_redirect_map>(&sockets, context->rx_queue_index, uint64_t{XDP_DROP});
}

}  // namespace syntick::lab
