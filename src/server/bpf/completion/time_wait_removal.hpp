// Removes a TIME_WAIT socket that ignores RSTs (tcp_rfc1337) without the process.
#pragma once

#include "server/bpf/completion/upcalls.hpp"
#include "server/bpf/firewall/submission.hpp"
#include "server/bpf/kernel/conntrack.hpp"
#include "server/bpf/kernel/sockets.hpp"
#include "server/bpf/packet/backlog.hpp"

struct net___time_wait {
  struct {
    uint8_t sysctl_tcp_rfc1337;
  } ipv4;
};
struct tcp_timewait_sock___time_wait {
  struct {
    uint8_t tw_substate;
  } tw_sk;
  uint32_t tw_ts_recent;
  int tw_ts_recent_stamp;
};

namespace syntick::server {

SYNTICK_INLINE bool has_rfc1337(__sk_buff* packet) {
  const auto* host = reinterpret_cast<const net___time_wait*>(get_namespace(packet));
  return SYNTICK_READ_KERNEL(host->ipv4.sysctl_tcp_rfc1337);
}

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
SYNTICK_BPF_FUNCTION int submit_removing_syn(__sk_buff* packet, uint32_t receive_next) {
  constexpr uint32_t kFirstMark = 0xc000'0000;
  const Context context;
  if (!context) return false;
  Scratch& scratch = *context.scratch;
  if (test_handshake_mark(kFirstMark | static_cast<uint64_t>(scratch.now_ms) >> 10, true) ||
      !requeue_copy(packet, scratch, Stage::kTupleFreed)) {
    return false;
  }
  return store_output(packet, serialize_removing_syn(receive_next + 1), false);
}

// For a socket that has survived an RST, and that no process will destroy.
SYNTICK_BPF_FUNCTION int substitute_removing_syn(__sk_buff* packet, uint32_t receive_next) {
  const Context context;
  return context && !is_process_running(context) && submit_removing_syn(packet, receive_next);
}

// A function that the verifier checks by itself takes no socket, so this turns the pointer into a number.
SYNTICK_INLINE uint64_t get_socket_address(bpf_sock* socket) {
  return copy_from_kernel(*reinterpret_cast<const uint64_t*>(&socket));
}

// True if the handshake's reconstructed SYN removes the socket on its way to the process's listener, as the
// client's would have. The rules then see no other SYN.
SYNTICK_BPF_FUNCTION int is_removed_by_own_syn(__sk_buff* packet, uint64_t socket_address,
                                               uint32_t receive_next) {
  const Scratch* scratch = find_value(scratch_map, 0);
  SynVerdictTable* table = find_value(syn_verdicts, 0);
  if (scratch == nullptr || table == nullptr || scratch->is_self_test || !has_rfc1337(packet) ||
      !has_input_observer(packet)) {
    return false;
  }
  // In the other stages and after the other verdicts, the socket has survived an attempt to remove it.
  const SynVerdict verdict = read_syn_record(*table, scratch->segment).get_verdict();
  if ((!is_first_admission(scratch->stage) && scratch->stage != Stage::kWaiting &&
       scratch->stage != Stage::kResubmit && scratch->stage != Stage::kSynSent) ||
      (verdict > SynVerdict::kPending && verdict < SynVerdict::kDropped)) {
    return false;
  }
  const auto* socket = reinterpret_cast<const tcp_timewait_sock___time_wait*>(socket_address);
  if (copy_from_kernel(SYNTICK_READ_KERNEL(socket->tw_sk.tw_substate)) != BPF_TCP_TIME_WAIT) return false;
  // Linux's condition: a later timestamp decides, and otherwise a later sequence number.
  const Segment& completion = scratch->segment;
  if (completion.options.has_timestamps &&
      copy_from_kernel(SYNTICK_READ_KERNEL(socket->tw_ts_recent_stamp)) != 0) {
    const auto lead = static_cast<int32_t>(completion.options.timestamp_value -
                                           copy_from_kernel(SYNTICK_READ_KERNEL(socket->tw_ts_recent)));
    if (lead != 0) return lead > 0;
  }
  return static_cast<int32_t>(completion.sequence - 1 - receive_next) > 0;
}

// Skips an RST that the socket would ignore. The process may have just died or paused, and would otherwise
// race with the SYN and destroy the next socket.
SYNTICK_BPF_FUNCTION int try_removing_syn_first(__sk_buff* packet, uint32_t receive_next) {
  const Scratch* scratch = find_value(scratch_map, 0);
  if (scratch == nullptr || !is_first_admission(scratch->stage) || !has_rfc1337(packet) ||
      !verify_checksums(packet))
    return false;
  apply_to_entry(packet, kExpireEntry);
  return submit_removing_syn(packet, receive_next);
}

}  // namespace syntick::server
