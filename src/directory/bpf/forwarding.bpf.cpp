// The tc ingress program that runs after the steering program (docs/forwarding.md). It sends the segments
// that one has marked, and "packet too big" errors, to their session's server, unwraps what peers have
// sent, and answers their queries.
#include "directory/bpf/arbitration.hpp"
#include "directory/bpf/splitting.hpp"

namespace syntick::directory {

SYNTICK_BPF_LICENSE;
SYNTICK_BPF_PERSISTENT(dir_state);
SYNTICK_BPF_PERSISTENT(dir_table);
SYNTICK_BPF_PERSISTENT(dir_openings);
SYNTICK_BPF_PERSISTENT(dir_arrivals);
SYNTICK_BPF_PERSISTENT(dir_completions);
SYNTICK_BPF_PERSISTENT(dir_grants);
SYNTICK_BPF_PERSISTENT(dir_owners);

namespace {

SYNTICK_INLINE uint16_t get_ether_type(bool is_ipv4) {
  return __builtin_bswap16(is_ipv4 ? kEtherTypeIpv4 : kEtherTypeIpv6);
}

SYNTICK_INLINE const PeerRoute& get_route(const DirectoryState& state, uint32_t send_index) {
  return state.routes[bpf::make_opaque(send_index) % kOwnerCount];
}

// The first word of the tunnel's header.
SYNTICK_INLINE uint32_t make_label(ServerId id, ForwardingKind kind) {
  return id << 8 | static_cast<uint32_t>(kind);
}

SYNTICK_INLINE Owner find_owner(const DirectoryState& state, ServerId id) {
  if (id == state.server_id) return kSelf;
  const Owner* owner = find_value(dir_owners, id);
  return owner == nullptr ? kNoOwner : *owner;
}

}  // namespace

// It cannot cover the rest of the segment, because GSO copies one tunnel header to every part. So a captured
// tag lets its holder send segments of one flow to one server, as anyone can who forges that flow.
SYNTICK_BPF_FUNCTION uint64_t compute_tag(uint64_t key_low, uint64_t key_high, const Words<Flow>* flow,
                                          uint32_t label) {
  if (flow == nullptr) return 0;
  SipHasher<uint64_t> hasher({key_low, key_high});
  SYNTICK_UNROLL
  for (int index = 0; index < 8; index += 2)
    hasher.add_word(flow->words[index] | uint64_t{flow->words[index + 1]} << 32);
  hasher.add_word(flow->words[8] | uint64_t{label} << 32);
  return hasher.finish_hash(40);
}

// The flags for encapsulation leave a mark that outlives a veth, and makes the receiver's helpers refuse the
// packet. So only an aggregate gets them. Its segments become shorter by `excess_size`.
SYNTICK_INLINE bool add_header_room(__sk_buff* packet, bool is_inner_ipv4, bool is_ipv4,
                                    uint32_t excess_size) {
  constexpr uint32_t kFamilyDifference = kIpv6HeaderSize - kIpv4HeaderSize;
  const uint32_t size = get_tunnel_overhead(is_ipv4);
  const auto add_room = [packet](uint32_t room_size, uint64_t flags) __attribute__((always_inline)) {
    return call_helper<BPF_FUNC_skb_adjust_room>(packet, room_size, BPF_ADJ_ROOM_MAC, flags) == 0;
  };
  if (!store_bytes(packet, kEthernetHeaderSize - 2, get_ether_type(is_ipv4))) return false;
  if (packet->gso_size != 0) {
    // Linux takes added room from each segment, and here gives none back.
    if (excess_size != 0 && (!add_room(excess_size, 0) || !add_room(-excess_size, BPF_F_ADJ_ROOM_FIXED_GSO)))
      return false;
    return add_room(size, BPF_F_ADJ_ROOM_FIXED_GSO | BPF_F_ADJ_ROOM_ENCAP_L4_UDP |
                              (is_ipv4 ? BPF_F_ADJ_ROOM_ENCAP_L3_IPV4 : BPF_F_ADJ_ROOM_ENCAP_L3_IPV6));
  }
  if (is_inner_ipv4 == is_ipv4) return add_room(size, 0);
  return add_room(is_ipv4 ? size + kFamilyDifference : size - kFamilyDifference, 0) &&
         call_helper<BPF_FUNC_skb_change_proto>(packet, get_ether_type(is_ipv4), uint64_t{0}) == 0;
}

// UDP has no checksum. The tag covers the flow, and TCP's checksum the rest.
SYNTICK_BPF_FUNCTION int store_tunnel_headers(__sk_buff* packet, const Words<Flow>* flow,
                                              uint32_t send_index) {
  const DirectoryState* state = find_value(dir_state, 0);
  if (state == nullptr) return false;
  const PeerRoute& route = get_route(*state, send_index);
  const uint32_t label = make_label(state->server_id, get_kind(send_index));
  const uint64_t tag = compute_tag(route.tunnel_key.low, route.tunnel_key.high, flow, label);
  const bool is_ipv4 = route.endpoint.address.is_ipv4();
  const uint32_t udp_offset = kEthernetHeaderSize + (is_ipv4 ? kIpv4HeaderSize : kIpv6HeaderSize);
  const uint32_t udp_size = packet->len - udp_offset;
  // The source port spreads the sessions over links and receive queues.
  const uint32_t ports = (0xc000 | (hash_session(flow) & 0x3fff)) << 16 | route.endpoint.port;
  const uint32_t tunnel[] = {__builtin_bswap32(ports), __builtin_bswap16(udp_size), __builtin_bswap32(label),
                             static_cast<uint32_t>(tag), static_cast<uint32_t>(tag >> 32)};
  if (!store_bytes(packet, udp_offset, tunnel)) return false;
  if (!is_ipv4) {
    const uint32_t start[] = {0x60, __builtin_bswap32(udp_size << 16 | kProtocolUdp << 8 | kDefaultTtl)};
    return store_bytes(packet, kEthernetHeaderSize, start) &&
           store_bytes(packet, kEthernetHeaderSize + 8, route.local_address) &&
           store_bytes(packet, kEthernetHeaderSize + 24, route.endpoint.address);
  }
  constexpr uint32_t kDontFragment = 0x4000;
  uint32_t header[] = {__builtin_bswap32(0x4500'0000 | static_cast<uint16_t>(kIpv4HeaderSize + udp_size)),
                       __builtin_bswap32(kDontFragment), kDefaultTtl | kProtocolUdp << 8,
                       route.local_address.words[3], route.endpoint.address.words[3]};
  header[2] |= uint32_t{finish_checksum(uint64_t{header[0]} + header[1] + header[2] + header[3] + header[4])}
               << 16;
  return store_bytes(packet, kEthernetHeaderSize, header);
}

// Returns the verdict.
SYNTICK_BPF_FUNCTION int send_to_peer(__sk_buff* packet, uint32_t send_index) {
  const DirectoryState* state = find_value(dir_state, 0);
  if (state == nullptr) return TC_ACT_SHOT;
  const PeerRoute& route = get_route(*state, send_index);
  const bool is_ipv4 = route.endpoint.address.is_ipv4();
  const bool is_tail = (send_index & kTailFlag) != 0;
  const uint32_t overhead = get_tunnel_overhead(is_ipv4);
  SessionPacket inner{};
  call_helper<BPF_FUNC_skb_change_type>(packet, PACKET_HOST);
  if (route.interface_index == 0 ||
      !read_session_packet(packet, kEthernetHeaderSize + (is_tail ? overhead : 0), bpf::get_words(inner))) {
    return drop_packet(PacketEvent::kFailed);
  }
  const bool is_aggregate = packet->gso_size != 0;
  const uint32_t size = is_aggregate ? inner.payload_offset + packet->gso_size : inner.size;
  const bool is_too_big = size + overhead > route.mtu;
  const uint32_t head_size = (route.mtu - overhead - inner.payload_offset) & ~1U;
  if (is_too_big && (!inner.is_whole_segment() || route.mtu <= overhead + inner.payload_offset ||
                     size > inner.payload_offset + 2 * head_size || size > kMaxSplitSize)) {
    return drop_packet(PacketEvent::kTooBig);
  }
  const bool must_split = is_too_big && !is_aggregate;
  if (!is_tail) {
    if (!add_header_room(packet, inner.flow.is_ipv4(), is_ipv4, is_too_big ? size + overhead - route.mtu : 0))
      return drop_packet(PacketEvent::kFailed);
    if (must_split) {
      count_event(PacketEvent::kSplit);
      packet->tc_index = send_index | kTailFlag;
      call_helper<BPF_FUNC_clone_redirect>(packet, packet->ifindex, uint64_t{BPF_F_INGRESS});
    }
    const ForwardingKind kind = get_kind(send_index);
    count_event(kind == ForwardingKind::kQuery     ? PacketEvent::kQueried
                : kind == ForwardingKind::kHandoff ? PacketEvent::kHandedOff
                                                   : PacketEvent::kForwarded);
    if (kind != ForwardingKind::kQuery && inner.is_whole_segment())
      look_up_owner(hash_session(bpf::get_words(inner.flow)), true);
  }
  packet->tc_index = 0;
  if ((must_split && !keep_segment_part(packet, kEthernetHeaderSize + overhead, bpf::get_words(inner),
                                        head_size, is_tail)) ||
      !store_tunnel_headers(packet, bpf::get_words(inner.flow), send_index)) {
    return drop_packet(PacketEvent::kFailed);
  }
  return call_helper<BPF_FUNC_redirect_neigh, int>(route.interface_index, nullptr, 0, uint64_t{0});
}

SYNTICK_INLINE bool is_service_interface(const DirectoryState& state, uint32_t interface_index) {
  for (const uint32_t index : state.service_interface_indexes) {
    if (index == interface_index) return true;
  }
  return false;
}

// Sends a query back with the winner's id. Its headers stay in place, because an aggregate cannot be wrapped
// twice. Returns the verdict.
SYNTICK_BPF_FUNCTION int answer_query(__sk_buff* packet, const Words<SessionPacket>* query, ServerId asker_id,
                                      int is_ipv4) {
  const DirectoryState* state = find_value(dir_state, 0);
  if (state == nullptr || query == nullptr) return TC_ACT_SHOT;
  const SessionPacket& inner = bpf::get_value(query);
  const Owner asker = find_owner(*state, asker_id);
  if (asker < kFirstPeer) return drop_packet(PacketEvent::kFailed);
  const Owner winner =
      grant_handshake(hash_session(bpf::get_words(inner.flow)), inner.acknowledgement, asker);
  const PeerRoute& route = get_route(*state, asker);
  const uint32_t label = make_label(winner == kSelf ? state->server_id : get_route(*state, winner).server_id,
                                    ForwardingKind::kAnswer);
  const uint64_t tag =
      compute_tag(route.tunnel_key.low, route.tunnel_key.high, bpf::get_words(inner.flow), label);
  const uint32_t header[] = {__builtin_bswap32(label), static_cast<uint32_t>(tag),
                             static_cast<uint32_t>(tag >> 32)};
  const uint32_t udp_offset = kEthernetHeaderSize + (is_ipv4 ? kIpv4HeaderSize : kIpv6HeaderSize);
  const auto swap_addresses = [&](auto address) __attribute__((always_inline)) {
    auto other_address = address;
    const uint32_t offset = udp_offset - sizeof(address);
    return load_bytes(packet, offset, address) &&
           load_bytes(packet, offset - sizeof(address), other_address) &&
           store_bytes(packet, offset, other_address) &&
           store_bytes(packet, offset - sizeof(address), address);
  };
  if (!(is_ipv4 ? swap_addresses(uint32_t{}) : swap_addresses(Address{})) ||
      !store_bytes(packet, udp_offset + 2, __builtin_bswap16(route.endpoint.port)) ||
      !store_bytes(packet, udp_offset + 8, header)) {
    return drop_packet(PacketEvent::kFailed);
  }
  count_event(PacketEvent::kAnswered);
  return call_helper<BPF_FUNC_redirect_neigh, int>(route.interface_index, nullptr, 0, uint64_t{0});
}

// Records the winner, and lets the unwrapped packet arrive again as it did before its query. Returns the
// verdict.
SYNTICK_BPF_FUNCTION int accept_answer(__sk_buff* packet, uint64_t fingerprint, uint32_t acknowledgement,
                                       ServerId winner_id) {
  DirectoryState* state = find_value(dir_state, 0);
  Completion* completion = find_completion(fingerprint);
  if (state == nullptr || completion == nullptr) return TC_ACT_SHOT;
  state->routes[get_arbiter(*state, acknowledgement)].query_time_ms = 0;
  const Owner winner = find_owner(*state, winner_id);
  if (winner == kNoOwner || completion->fingerprint != fingerprint ||
      completion->acknowledgement != acknowledgement || !store_bytes(packet, 0, completion->mac_addresses)) {
    return drop_packet(PacketEvent::kFailed);
  }
  if (completion->winner == kNoOwner) completion->winner = winner;
  return call_helper<BPF_FUNC_redirect, int>(completion->interface_index, uint64_t{BPF_F_INGRESS});
}

// For a UDP datagram to the directory's port. Its packet arrives again, so that the steering program, the
// reverse-path filter and the firewall see it as if the router had sent it here. Returns the verdict.
SYNTICK_BPF_FUNCTION int receive_from_peer(__sk_buff* packet, int is_ipv4) {
  constexpr uint64_t kInnerIpv4Flag =
      1 << 7;  // BPF_F_ADJ_ROOM_DECAP_L3_IPV4, which Debian 12's headers predate
  constexpr uint64_t kInnerIpv6Flag = 1 << 8;
  const DirectoryState* state = find_value(dir_state, 0);
  if (state == nullptr) return TC_ACT_UNSPEC;
  const uint32_t overhead = get_tunnel_overhead(is_ipv4);
  uint32_t header[kTunnelHeaderSize / 4]{};
  SessionPacket inner{};
  const auto has_tag = [&](const SipKey& key) __attribute__((always_inline)) {
    return compute_tag(key.low, key.high, bpf::get_words(inner.flow), __builtin_bswap32(header[0])) ==
           (header[1] | uint64_t{header[2]} << 32);
  };
  if (!load_bytes(packet, kEthernetHeaderSize + overhead - kTunnelHeaderSize, header) ||
      !read_session_packet(packet, kEthernetHeaderSize + overhead, bpf::get_words(inner)) ||
      (!has_tag(state->tunnel_keys[0]) && !has_tag(state->tunnel_keys[1]))) {
    count_event(PacketEvent::kBadTag);
    return TC_ACT_UNSPEC;  // it may be in transit to another host
  }
  const auto kind = static_cast<ForwardingKind>(header[0] >> 24);
  const ServerId id = __builtin_bswap32(header[0]) >> 8;
  if (kind == ForwardingKind::kQuery) return answer_query(packet, bpf::get_words(inner), id, is_ipv4);
  const bool is_inner_ipv4 = inner.flow.is_ipv4();
  if (call_helper<BPF_FUNC_skb_adjust_room>(
          packet, -static_cast<int32_t>(overhead), BPF_ADJ_ROOM_MAC,
          BPF_F_ADJ_ROOM_FIXED_GSO | (is_inner_ipv4 ? kInnerIpv4Flag : kInnerIpv6Flag)) != 0 ||
      !store_bytes(packet, kEthernetHeaderSize - 2, get_ether_type(is_inner_ipv4))) {
    return drop_packet(PacketEvent::kFailed);
  }
  const uint64_t fingerprint = hash_session(bpf::get_words(inner.flow));
  packet->tc_index = make_received_index(kind);
  if (kind == ForwardingKind::kAnswer) return accept_answer(packet, fingerprint, inner.acknowledgement, id);
  count_event(PacketEvent::kReceived);
  if (inner.is_whole_segment()) look_up_owner(fingerprint, true);
  uint32_t interface_index = packet->ifindex;
  if (!is_service_interface(*state, interface_index)) {
    interface_index = state->service_interface_indexes[0];
    call_helper<BPF_FUNC_skb_store_bytes>(packet, 0, &state->service_mac_address, kMacAddressSize,
                                          uint64_t{0});
  }
  return call_helper<BPF_FUNC_redirect, int>(interface_index, uint64_t{BPF_F_INGRESS});
}

SYNTICK_BPF_FUNCTION uint32_t find_error_owner(__sk_buff* packet) {
  SessionPacket error{};
  if (!read_session_packet(packet, kEthernetHeaderSize, bpf::get_words(error))) return kNoOwner;
  return look_up_owner(hash_session(bpf::get_words(error.flow)), false);
}

SYNTICK_BPF_SECTION("tc") int syntick_forward(__sk_buff* packet) {
  const uint32_t index = packet->tc_index;
  if (is_marked_for_peer(packet)) return send_to_peer(packet, index);
  if (index - kReceivedIndex < kSendIndex - kReceivedIndex) {
    packet->tc_index = 0;
    return TC_ACT_UNSPEC;
  }
  const bool is_ipv4 = packet->protocol == get_ether_type(true);
  const uint8_t* header = bpf::get_packet_pointer(packet->data) + kEthernetHeaderSize;
  if (header + kIpv4HeaderSize <= bpf::get_packet_pointer(packet->data_end) &&
      header[is_ipv4 ? 9 : 6] == kProtocolTcp) [[likely]] {
    return TC_ACT_UNSPEC;
  }
  const DirectoryState* state = find_enabled_state();
  uint8_t protocol = 0;
  if (state == nullptr || packet->pkt_type != PACKET_HOST ||
      (packet->vlan_present && (packet->vlan_tci & 0xfff) != 0) ||
      (!is_ipv4 && packet->protocol != get_ether_type(false)) ||
      !load_bytes(packet, kEthernetHeaderSize + (is_ipv4 ? 9 : 6), protocol)) {
    return TC_ACT_UNSPEC;
  }
  if (protocol == kProtocolIcmp || protocol == kProtocolIcmpv6) {
    const Owner owner = find_error_owner(packet);
    return owner < kFirstPeer ? TC_ACT_UNSPEC
                              : send_to_peer(packet, make_send_index(owner, ForwardingKind::kMoved));
  }
  uint16_t port = 0;
  const bool is_tunnel =
      protocol == kProtocolUdp &&
      load_bytes(packet, kEthernetHeaderSize + (is_ipv4 ? kIpv4HeaderSize : kIpv6HeaderSize) + 2, port) &&
      __builtin_bswap16(port) == state->port;
  return is_tunnel ? receive_from_peer(packet, is_ipv4) : TC_ACT_UNSPEC;
}

}  // namespace syntick::directory
