#include "memif/receiver.hpp"

#include <emmintrin.h>

#include <algorithm>
#include <cstring>

#include "base/clock.hpp"
#include "cookie/cookie.hpp"
#include "flood/derived_sequence.hpp"
#include "memif/packet_layout.hpp"
#include "model/replies.hpp"
#include "packet/parse.hpp"

namespace syntick::lab {
namespace {

constexpr uint32_t kReadPrefetchDistance = 8;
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

template <uint32_t kSize>
SYNTICK_INLINE uint64_t sum_words(const uint8_t* data) {
  uint64_t sum = 0;
  SYNTICK_UNROLL
  for (uint32_t offset = 0; offset < kSize; offset += 4) sum += load_raw<uint32_t>(data + offset);
  return sum;
}

// True for a SYN-ACK that answers a forged SYN, and has the right sizes and checksums.
template <bool kIsIpv4>
SYNTICK_INLINE bool is_right_reply(const uint8_t* packet, uint32_t frame_size) {
  constexpr uint32_t kIpSize = kIsIpv4 ? kIpv4HeaderSize : kIpv6HeaderSize;
  constexpr uint32_t kAddressesSize = kIsIpv4 ? 8 : 32;
  const uint8_t* tcp = packet + kIpSize;
  const uint32_t tcp_size = tcp[12] >> 4 << 2;
  if (!is_syn_ack(tcp[13]) || (kIsIpv4 ? packet[0] != 0x45 : packet[0] >> 4 != 6) ||
      packet[kIsIpv4 ? 9 : 6] != kProtocolTcp || tcp_size - kTcpHeaderSize > kMaxReplyOptionsSize ||
      load_be16(packet + (kIsIpv4 ? 2 : 4)) != tcp_size + (kIsIpv4 ? kIpSize : 0) ||
      frame_size < kEthernetHeaderSize + kIpSize + tcp_size) [[unlikely]]
    return false;
  const uint64_t address_sum = sum_words<kAddressesSize>(tcp - kAddressesSize);
  const uint64_t tcp_sum = address_sum + ((kProtocolTcp + tcp_size) << 8) + sum_words<kTcpHeaderSize>(tcp) +
                           sum_reply_options(tcp + kTcpHeaderSize, tcp_size - kTcpHeaderSize);
  // A correct checksum makes the sum a multiple of 0xffff, which one multiplication tests.
  return tcp_sum % 0xffff == 0 && (!kIsIpv4 || (address_sum + sum_words<12>(packet)) % 0xffff == 0) &&
         load_be32(tcp + 8) ==
             derive_sequence(PacketLayout(kIsIpv4, kIpSize).load_flow(packet).get_reverse()) + 1;
}

// For a frame that is not a right reply.
FrameKind classify_other_frame(std::span<const uint8_t> frame) {
  const uint8_t* packet = frame.data() + kEthernetHeaderSize;
  const PacketLayout layout(packet);
  if (load_be16(packet - 2) != (layout.is_ipv4 ? kEtherTypeIpv4 : kEtherTypeIpv6) ||
      frame.size() < kEthernetHeaderSize + layout.tcp_offset + kTcpHeaderSize)
    return FrameKind::kOther;
  const uint8_t* tcp = packet + layout.tcp_offset;
  const Flow flow = layout.load_flow(packet);
  const uint32_t acknowledgement = load_be32(tcp + 8);
  if (is_syn_ack(tcp[13]) && acknowledgement == derive_sequence(flow.get_reverse()) + 1)
    return FrameKind::kWrongReply;
  if (load_be32(tcp + 4) != derive_sequence(flow) + acknowledgement) return FrameKind::kOther;
  return (tcp[13] & kSyn) != 0 ? FrameKind::kPassedSyn : FrameKind::kPassedSegment;
}

}  // namespace

MemifReceiver::MemifReceiver(const MemifRing& ring, LinkAddresses addresses, std::optional<KeyReader> keys)
    : ring_(ring), keys_(keys), tail_(ring.header->tail) {
  store_mac_address(mac_addresses_, addresses.router);
  store_mac_address(mac_addresses_ + kMacAddressSize, addresses.filter);
}

uint32_t MemifReceiver::receive_frames(const FrameHandler& handle_frame) {
  const MemifRing ring = ring_;
  const uint32_t tail = tail_;
  const uint32_t count = std::min(ring.count_slots(tail), kMemifReceiveCount);
  if (count == 0) return 0;
  uint8_t* frames[kMemifReceiveCount + kReadPrefetchDistance];
  ring.list_buffers(tail, count, frames);
  std::fill_n(frames + count, kReadPrefetchDistance, frames[count - 1]);
  std::for_each_n(frames, kReadPrefetchDistance, prefetch_line_pair);
  uint64_t reply_count = counters_.flood_replies.get();
  for (uint32_t index = 0; index < count; ++index) {
    prefetch_line_pair(frames[index + kReadPrefetchDistance]);
    const uint8_t* frame = frames[index];
    const uint8_t* packet = frame + kEthernetHeaderSize;
    const uint32_t size = ring.get_descriptor(tail + index).size;
    const uint16_t type = load_be16(packet - 2);
    const bool is_right =
        std::memcmp(frame, mac_addresses_, sizeof(mac_addresses_)) == 0 &&
        (type == kEtherTypeIpv4 ? is_right_reply<true>(packet, size)
                                : type == kEtherTypeIpv6 && is_right_reply<false>(packet, size));
    if (!is_right) {
      handle_other_frame({frame, size}, handle_frame);
    } else if (reply_count++ % kCookieSampleInterval == 0) [[unlikely]] {
      validate_cookie({packet, size - kEthernetHeaderSize});
    }
  }
  counters_.flood_replies.set(reply_count);
  ring.publish_tail(tail_ += count);
  return count;
}

[[gnu::noinline]] void MemifReceiver::handle_other_frame(std::span<const uint8_t> frame,
                                                         const FrameHandler& handle_frame) {
  const FrameKind kind = classify_other_frame(frame);
  if (kind == FrameKind::kWrongReply) return counters_.wrong_replies.add();
  (kind == FrameKind::kOther ? counters_.other_frames : counters_.passed_flood_frames).add();
  if (kind == FrameKind::kPassedSegment) counters_.passed_segments.add();
  handle_frame(kind, frame);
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
