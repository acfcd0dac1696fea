#include "memif/receiver.hpp"

#include <emmintrin.h>

#include <algorithm>

#include "base/clock.hpp"
#include "cookie/cookie.hpp"
#include "flood/derived_sequence.hpp"
#include "model/replies.hpp"
#include "packet/parse.hpp"

namespace syntick::lab {
namespace {

constexpr uint32_t kMaxReceiveCount = 256;
constexpr uint32_t kReadPrefetchDistance = 12;
constexpr uint64_t kCookieSampleInterval = 1024;
constexpr uint32_t kMaxReplyOptionsSize = 20;

// Has no branch on `size`, which varies with the client's stack.
SYNTICK_INLINE uint64_t sum_reply_options(const uint8_t* options, uint32_t size) {
  const __m128i first_word_offsets = _mm_setr_epi32(0, 4, 8, 12);
  const __m128i words =
      _mm_and_si128(_mm_loadu_si128(reinterpret_cast<const __m128i*>(options)),
                    _mm_cmpgt_epi32(_mm_set1_epi32(static_cast<int>(size)), first_word_offsets));
  const __m128i sums =
      _mm_add_epi64(_mm_unpacklo_epi32(words, __m128i{}), _mm_unpackhi_epi32(words, __m128i{}));
  return static_cast<uint64_t>(sums[0] + sums[1]) +
         (load_raw<uint32_t>(options + 16) & (0 - (size + 12) / 32));
}

template <bool kIsIpv4>
SYNTICK_INLINE FrameKind classify_packet(const uint8_t* packet, uint32_t size, bool has_right_link_header) {
  constexpr uint32_t kIpSize = kIsIpv4 ? kIpv4HeaderSize : kIpv6HeaderSize;
  // Only passed frames have IP options, or the one extension header of the layout "ip_options".
  const uint8_t* tcp = packet + kIpSize;
  const bool is_minimal = kIsIpv4 ? packet[0] == 0x45 : packet[6] == kProtocolTcp;
  if (!is_minimal) [[unlikely]]
    tcp += 8;
  const auto load_address = [](const uint8_t* address) {
    return kIsIpv4 ? Address::load_ipv4(address) : Address::load_ipv6(address);
  };
  const Flow flow{load_address(packet + (kIsIpv4 ? 12 : 8)), load_address(packet + (kIsIpv4 ? 16 : 24)),
                  load_be16(tcp), load_be16(tcp + 2)};
  const uint32_t acknowledgement = load_be32(tcp + 8);
  if (size < kIpSize + kTcpHeaderSize) return FrameKind::kOther;
  if (!is_syn_ack(tcp[13]))
    return load_be32(tcp + 4) == derive_sequence(flow) + acknowledgement ? FrameKind::kPassedFlood
                                                                         : FrameKind::kOther;
  if (acknowledgement != derive_sequence(flow.get_reverse()) + 1) return FrameKind::kOther;

  const uint32_t tcp_size = tcp[12] >> 4 << 2;
  uint64_t sum =
      sum_pseudo_header(flow, tcp_size) + sum_reply_options(tcp + kTcpHeaderSize, tcp_size - kTcpHeaderSize);
  SYNTICK_UNROLL
  for (uint32_t offset = 0; offset < kTcpHeaderSize; offset += 4) sum += load_raw<uint32_t>(tcp + offset);
  uint32_t errors =
      finish_checksum(sum) | (load_be16(packet + (kIsIpv4 ? 2 : 4)) ^ (tcp_size + (kIsIpv4 ? kIpSize : 0)));
  if constexpr (kIsIpv4) {
    uint64_t ip_sum = 0;
    SYNTICK_UNROLL
    for (uint32_t offset = 0; offset < kIpSize; offset += 4) ip_sum += load_raw<uint32_t>(packet + offset);
    errors |= finish_checksum(ip_sum) | (packet[9] ^ kProtocolTcp);
  }
  const bool is_right = errors == 0 && is_minimal && has_right_link_header && size >= kIpSize + tcp_size &&
                        tcp_size - kTcpHeaderSize <= kMaxReplyOptionsSize;
  return is_right ? FrameKind::kFloodReply : FrameKind::kWrongReply;
}

}  // namespace

MemifReceiver::MemifReceiver(const MemifRing& ring, LinkAddresses addresses, std::optional<KeyReader> keys)
    : ring_(ring), addresses_(addresses), keys_(keys), tail_(ring.header->tail) {}

// Reads two cache lines of `frame`, whatever its size.
SYNTICK_INLINE FrameKind MemifReceiver::classify_frame(const uint8_t* frame, uint32_t size) const {
  const bool has_right_addresses = load_mac_address(frame) == addresses_.router &&
                                   load_mac_address(frame + kMacAddressSize) == addresses_.filter;
  const uint8_t* packet = frame + kEthernetHeaderSize;
  const uint32_t packet_size = std::max(size, kEthernetHeaderSize) - kEthernetHeaderSize;
  const uint16_t type = load_be16(frame + 2 * kMacAddressSize);
  if (type == kEtherTypeIpv4) [[likely]]
    return classify_packet<true>(packet, packet_size, has_right_addresses);
  if (type != kEtherTypeIpv6) return FrameKind::kOther;
  return classify_packet<false>(packet, packet_size, has_right_addresses && packet[0] >> 4 == 6);
}

uint32_t MemifReceiver::receive_frames(const FrameHandler& handle_frame) {
  const MemifRing ring = ring_;
  const uint32_t tail = tail_;
  const uint32_t available_count = ring.count_slots(tail);
  if (available_count == 0) return 0;
  const uint32_t count = std::min(available_count, kMaxReceiveCount);
  // Unless it is inlined early, GCC removes a function that only prefetches.
  const auto prefetch_frame = [&](uint32_t index) __attribute__((always_inline)) {
    if (index >= available_count) return;
    __builtin_prefetch(ring.get_buffer(tail + index));
    __builtin_prefetch(ring.get_buffer(tail + index) + 64);
  };
  for (uint32_t index = 0; index < count; index += MemifRing::kDescriptorsPerLine)
    __builtin_prefetch(&ring.get_descriptor(tail + index));
  for (uint32_t index = 0; index < kReadPrefetchDistance; ++index) prefetch_frame(index);
  uint64_t reply_count = counters_.flood_replies.get();
  for (uint32_t index = 0; index < count; ++index) {
    prefetch_frame(index + kReadPrefetchDistance);
    const uint8_t* frame = ring.get_buffer(tail + index);
    const uint32_t size = ring.get_descriptor(tail + index).size;
    const FrameKind kind = classify_frame(frame, size);
    if (kind == FrameKind::kFloodReply) [[likely]] {
      if (reply_count++ % kCookieSampleInterval == 0) [[unlikely]]
        validate_cookie({frame + kEthernetHeaderSize, size - kEthernetHeaderSize});
    } else if (kind == FrameKind::kWrongReply) {
      counters_.wrong_replies.add();
    } else {
      (kind == FrameKind::kOther ? counters_.other_frames : counters_.passed_flood_frames).add();
      handle_frame(kind, {frame, size});
    }
  }
  counters_.flood_replies.set(reply_count);
  ring.publish_tail(tail_ += count);
  return count;
}

[[gnu::noinline]] void MemifReceiver::validate_cookie(PacketView packet) {
  if (!keys_) return;
  Segment syn_ack;
  Handshake handshake{};
  const bool is_valid =
      parse_segment(packet, syn_ack) == ParseStatus::kOk &&
      validate_completion(keys_->get_live_keys(get_unix_time_ms()), make_completion(syn_ack), handshake);
  (is_valid ? counters_.valid_cookies : counters_.invalid_cookies).add();
}

}  // namespace syntick::lab
