// Replaces a SYN of any shape with its SYN-ACK. Checks what classify_packet() checks after
// classify_headers().
#pragma once

#include "xdp/bpf/common_syn.hpp"
#include "xdp/bpf/frame.hpp"
#include "xdp/bpf/option_walker.hpp"

namespace syntick::bpf {

// Where a SYN lies in its frame.
struct SynLocation {
  uint32_t ip_offset;
  uint32_t tcp_offset;
  uint32_t payload_offset;
  uint32_t end_offset;
};

struct SynScratch {
  uint8_t tcp_header[kTcpHeaderSize + kMaxTcpOptionsSize + 8];
  OptionWalker option_walker;
  SynIdentity<uint32_t, false> identity;  // or the shorter one of IPv4
  uint32_t reply[SynAck<uint32_t, false>::kWordCount];
};
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_PERCPU_ARRAY, uint32_t, SynScratch, 1> syn_scratch{};

// `hash` is that of the SYN's identity under `key`, or 0 if the caller has not computed it. The frame is
// unchanged unless the result is kSynAnswered, or kShed for a frame that cannot be resized.
template <bool kIsIpv4>
SYNTICK_INLINE Outcome answer_general_syn(Frame frame, const SynLocation& syn, const SlotKey& key,
                                          uint64_t hash) {
  using Identity = SynIdentity<uint32_t, kIsIpv4>;
  using Reply = SynAck<uint32_t, kIsIpv4>;
  constexpr uint32_t kAddressesSize = 8 * Identity::kAddressWords;
  constexpr uint32_t kMaxIpv4HeaderSize = 60, kMaxTcpSize = 0xffff;
  SynScratch* scratch = find_value(syn_scratch, 0U);
  if (scratch == nullptr) return Outcome::kShed;
  const uint32_t frame_size = frame.get_size(syn.end_offset);
  if (frame_size < syn.end_offset) return Outcome::kTruncated;

  auto& identity = *reinterpret_cast<Identity*>(&scratch->identity);
  auto* addresses = reinterpret_cast<uint8_t*>(identity.words);
  frame.load_words<kAddressesSize, kAddressesSize>(syn.ip_offset + 4 * Reply::kTcpIndex - kAddressesSize,
                                                   kAddressesSize, addresses);
  const uint32_t tcp_size = syn.end_offset - syn.tcp_offset;
  if (finish_checksum(sum_pseudo_header({}, tcp_size) + sum_bytes(addresses, kAddressesSize) +
                      frame.sum_range<kMaxTcpSize>(syn.tcp_offset, tcp_size)) != 0 ||
      (kIsIpv4 && finish_checksum(frame.sum_range<kMaxIpv4HeaderSize>(
                      syn.ip_offset, syn.tcp_offset - syn.ip_offset)) != 0)) {
    return Outcome::kBadChecksum;
  }

  discard_loaded_values();
  const uint8_t* tcp = scratch->tcp_header;
  frame.load_words<kTcpHeaderSize, kTcpHeaderSize + kMaxTcpOptionsSize>(
      syn.tcp_offset, syn.payload_offset - syn.tcp_offset, scratch->tcp_header);
  identity.words[Identity::kPorts] = load_raw<uint32_t>(tcp);
  identity.words[Identity::kSequence] = load_raw<uint32_t>(tcp + 4);
  discard_loaded_values();
  if (hash == 0) hash = hash_identity(key.hash_key, identity);
  discard_loaded_values();
  TcpOptions options;
  if (!scratch->option_walker.parse_options(tcp + kTcpHeaderSize,
                                            syn.payload_offset - syn.tcp_offset - kTcpHeaderSize, options))
    return Outcome::kBadOptions;
  const SynOffer<uint32_t> offer = get_offer(options, tcp[13], kIsIpv4);
  if (offer.mss < get_min_mss(kIsIpv4)) return Outcome::kMssTooSmall;

  Reply reply;
  build_syn_ack<BpfLanes, uint32_t>(key.server, identity, offer, hash, hash >> 32, reply);
  __builtin_memcpy(scratch->reply, reply.words, sizeof(reply.words));
  const uint32_t reply_size = make_opaque(reply.size);
  discard_loaded_values();
  if (!frame.resize(syn.ip_offset, frame_size, syn.ip_offset + reply_size)) return Outcome::kShed;
  frame.store_words<sizeof(reply.words) - 4 * (Reply::kOptionWords - 1), sizeof(reply.words)>(
      syn.ip_offset, reply_size, reinterpret_cast<uint8_t*>(scratch->reply));
  return Outcome::kSynAnswered;
}

// The arguments of answer_general_syn(), as functions that the verifier checks once. They return an Outcome.
SYNTICK_BPF_FUNCTION int answer_ipv4_syn(xdp_md* context, const SynLocation* syn, const Words<SlotKey>* key,
                                         uint64_t hash) {
  if (syn == nullptr || key == nullptr) return static_cast<int>(Outcome::kShed);
  return static_cast<int>(answer_general_syn<true>(Frame(context), *syn, get_value(key), hash));
}
SYNTICK_BPF_FUNCTION int answer_ipv6_syn(xdp_md* context, const SynLocation* syn, const Words<SlotKey>* key,
                                         uint64_t hash) {
  if (syn == nullptr || key == nullptr) return static_cast<int>(Outcome::kShed);
  return static_cast<int>(answer_general_syn<false>(Frame(context), *syn, get_value(key), hash));
}

}  // namespace syntick::bpf
