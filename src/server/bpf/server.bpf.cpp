// The tc ingress programs of `syntick server` (docs/kernel-backend.md). `syntick_steer` runs on the service
// interface, and `syntick_inject` on the TAP device through which the process submits segments.
#include <linux/if_packet.h>

#include "server/bpf/completions.hpp"
#include "server/bpf/syns.hpp"

namespace syntick::server {

SYNTICK_BPF_LICENSE;

namespace {

SYNTICK_INLINE bool has_tag(const __sk_buff* packet) {
  return packet->tc_index - kTagBase <= static_cast<uint32_t>(Tag::kReplace);
}

SYNTICK_INLINE bool is_for_this_interface(__sk_buff* packet) {
  constexpr uint32_t kVlanIdMask = 0x0fff;
  // A bridge or bond also receives for its members' addresses, but a redirect compares only its own.
  if (packet->pkt_type == PACKET_OTHERHOST && has_tag(packet)) [[unlikely]] {
    call_helper<BPF_FUNC_skb_change_type>(packet, PACKET_HOST);
  }
  return packet->pkt_type == PACKET_HOST &&
         (!packet->vlan_present || (packet->vlan_tci & kVlanIdMask) == 0) &&
         (packet->protocol == __builtin_bswap16(kEtherTypeIpv4) ||
          packet->protocol == __builtin_bswap16(kEtherTypeIpv6));
}

SYNTICK_INLINE RecentSegment& get_recent_segment(Scratch& scratch) {
  return scratch.recent_segments[hash_client(scratch.segment.flow) >> 24];
}

// True if the current packet continues a connection that was looked up in this tick, which spares a bulk
// transfer most lookups. If the connection has ended since, Linux's reset is the right answer.
SYNTICK_INLINE bool follows_recent_segment(Scratch& scratch) {
  constexpr uint32_t kMaxAdvance = 1 << 17;
  const RecentSegment& recent = get_recent_segment(scratch);
  return recent.flow_hash == hash_client(scratch.segment.flow) &&
         scratch.segment.acknowledgement - recent.acknowledgement <= kMaxAdvance &&
         recent.jiffies == call_helper<BPF_FUNC_jiffies64, uint64_t>();
}

SYNTICK_INLINE int steer_segment(__sk_buff* packet, const Context& context, bpf_sock* socket, Policy policy) {
  Scratch& scratch = *context.scratch;
  const Tuple tuple = inspect_tuple(socket, scratch.segment);
  const bool is_matching = tuple.state == TupleState::kMatching;
  if (scratch.tag >= Tag::kConfirm && scratch.tag <= Tag::kConfirmLinuxCookie) {
    return is_matching ? confirm_connection(packet) : handle_failed_open(packet, context, socket);
  }
  if (is_matching) [[likely]] {
    if (scratch.tag >= Tag::kResubmit) return kDrop;
    if (socket->state == BPF_TCP_ESTABLISHED) {
      get_recent_segment(scratch) = {hash_client(scratch.segment.flow), scratch.segment.acknowledgement,
                                     call_helper<BPF_FUNC_jiffies64, uint64_t>()};
    } else if (socket->state == BPF_TCP_NEW_SYN_RECV && scratch.segment.is_completion_candidate() &&
               is_new_handshake(scratch)) {
      count_linux_connection(context);
    }
    return context.count(Steering::kExistingSocket, kPass);
  }
  if (policy == Policy::kStock) return context.count(Steering::kUnprotected, kPass);
  context.count(Outcome::kSegment, 0);
  return admit_segment(packet, context, socket, tuple);
}

}  // namespace

// Sets the scratch's segment, except for its options. Returns a ParseStatus.
SYNTICK_BPF_FUNCTION uint32_t parse_linear_headers(__sk_buff* packet, uint32_t link_header_size) {
  Scratch* scratch = find_value(scratch_map, 0);
  const uint8_t* data = bpf::get_packet_pointer(packet->data) + (link_header_size & 15);
  const uint8_t* end = bpf::get_packet_pointer(packet->data_end);
  IpHeader header;
  ParseStatus status = parse_ip_header(data, end, header);
  if (status != ParseStatus::kOk) return static_cast<uint32_t>(status);
  if (header.protocol != kProtocolTcp || header.fragment_offset != 0 || scratch == nullptr) {
    return static_cast<uint32_t>(ParseStatus::kNotTcp);
  }
  scratch->is_fragment = header.is_fragment;
  return static_cast<uint32_t>(parse_tcp_header(data + header.header_size, end, header, scratch->segment));
}

// Linearizing copies data, so it is done only if the headers are not already contiguous.
SYNTICK_INLINE bool parse_headers(__sk_buff* packet, uint32_t link_header_size) {
  constexpr uint32_t kMaxSize = kEthernetHeaderSize + kMaxIpHeaderSize + kTcpHeaderSize;
  const auto status = static_cast<ParseStatus>(parse_linear_headers(packet, link_header_size));
  if (status != ParseStatus::kTruncated) return status == ParseStatus::kOk;
  call_helper<BPF_FUNC_skb_pull_data>(packet, packet->len < kMaxSize ? packet->len : kMaxSize);
  return static_cast<ParseStatus>(parse_linear_headers(packet, link_header_size)) == ParseStatus::kOk;
}

// For the scratch's segment, which is a service's.
SYNTICK_INLINE int steer_service_packet(__sk_buff* packet, const Context& context) {
  Scratch& scratch = *context.scratch;
  const Segment& segment = scratch.segment;
  if (scratch.tag == Tag::kNone) {
    ++context.cpu_counts->services[scratch.service_index].packets;
    if (is_flow_pending(scratch, segment.flow)) [[unlikely]] {
      return context.count(Steering::kRequeued, requeue_packet(packet, scratch, segment.flow));
    }
    if (follows_recent_segment(scratch)) return context.count(Steering::kExistingSocket, kPass);
  } else if (scratch.tag == Tag::kDeliver) {
    return kPass;
  } else if (scratch.tag < Tag::kResubmit) {
    remove_pending_packet(scratch, segment.flow);
  }

  if (segment.is_syn()) context.count(TrafficKind::kSyn);
  bpf_sock* socket = find_socket(packet, segment.flow);
  if (socket == nullptr) return context.count(Steering::kNoListener, kPass);
  const Policy policy = context.get_service_settings().policies[scratch.service_index];
  const int verdict = segment.is_syn() ? steer_syn(packet, context, socket, policy)
                                       : steer_segment(packet, context, socket, policy);
  release_socket(socket);
  return verdict;
}

// Malformed packets and all other traffic go to Linux.
SYNTICK_INLINE int steer_packet(__sk_buff* packet) {
  const Context context;
  if (!context || !is_for_this_interface(packet)) return kPass;
  if (!parse_headers(packet, context.configuration->link_header_size)) return kPass;
  Scratch& scratch = *context.scratch;
  const Flow& flow = scratch.segment.flow;
  const ServiceMatch match =
      context.get_service_settings().services.find_service(flow.destination, flow.destination_port);
  scratch.service_index = match.index;
  if (!match.is_service) {
    if (match.has_address && scratch.segment.is_syn()) context.count(TrafficKind::kOtherPort);
    return kPass;
  }
  scratch.tag = Tag::kNone;
  if (has_tag(packet)) {
    scratch.tag = static_cast<Tag>(packet->tc_index - kTagBase);
    packet->tc_index = 0;
  }
  return steer_service_packet(packet, context);
}

SYNTICK_BPF_SECTION("tc") int syntick_steer(__sk_buff* packet) { return steer_packet(packet); }

// Linux cannot move an attached program, so this one replaces the other at the head of the list.
SYNTICK_BPF_SECTION("tc") int syntick_steer_2(__sk_buff* packet) { return steer_packet(packet); }

// Moves the frame to the service interface, so that reverse-path filters, netfilter rules and listeners that
// are bound to a device see it there.
SYNTICK_BPF_SECTION("tc") int syntick_inject(__sk_buff* packet) {
  const Settings* configuration = find_value(settings, 0);
  Tag tag = Tag::kNone;
  if (configuration == nullptr ||
      call_helper<BPF_FUNC_skb_load_bytes>(packet, packet->len - 1, &tag, 1) != 0) {
    return kDrop;
  }
  packet->tc_index = kTagBase + static_cast<uint32_t>(tag);
  // Only the redirect to an Ethernet device reads the frame's destination address again.
  call_helper<BPF_FUNC_skb_change_type>(packet, PACKET_HOST);
  return call_helper<BPF_FUNC_redirect, int>(configuration->interface_index, uint64_t{BPF_F_INGRESS});
}

}  // namespace syntick::server
