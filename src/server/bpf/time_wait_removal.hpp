// Removes a TIME_WAIT socket that ignores RSTs (tcp_rfc1337) while no process can destroy it.
#pragma once

#include "server/bpf/backlog.hpp"
#include "server/bpf/sockets.hpp"
#include "server/bpf/upcalls.hpp"

namespace syntick::server {

// A SYN after the stream's end removes the socket, and then goes to the listener. That drops it without a
// reply because of its MD5 option. A kernel without TCP-MD5 drops it for its FIN, as most firewalls would
// too.
SYNTICK_BPF_FUNCTION uint32_t serialize_removing_syn(uint32_t sequence) {
  constexpr uint32_t kMd5Word = 0x0101'1312;  // two NOPs, the kind and the size
  Scratch* scratch = find_value(scratch_map, 0);
  if (scratch == nullptr) return 0;
  const tcp_sock* socket = nullptr;
  const bool has_md5 = __builtin_preserve_field_info(socket->md5sig_info, /* BPF_CORE_FIELD_EXISTS */ 2);
  const Segment syn{.flow = scratch->segment.flow,
                    .sequence = sequence,
                    .flags = static_cast<uint8_t>(has_md5 ? kSyn : kSyn | kFin)};
  EncodedOptions options{};
  options.append_word(kMd5Word);
  SYNTICK_UNROLL
  for (int count = 0; count < 4; ++count) options.append_word(0);
  return write_segment(syn, options, nullptr, scratch->output_bytes);
}

// Queues the completion again, and turns the original into that SYN, at most once in a second.
SYNTICK_BPF_FUNCTION int substitute_removing_syn(__sk_buff* packet, uint32_t receive_next) {
  constexpr uint32_t kFirstMark = 0xc000'0000;
  const Context context;
  if (!context || is_process_running(context)) return false;
  Scratch& scratch = *context.scratch;
  if (test_handshake_mark(kFirstMark | static_cast<uint64_t>(scratch.now_ms) >> 10, true) ||
      !requeue_copy(packet, scratch, Stage::kTupleFreed)) {
    return false;
  }
  return store_output(packet, serialize_removing_syn(receive_next + 1), false);
}

}  // namespace syntick::server
