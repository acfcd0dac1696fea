// Reduces a TCP segment to its first or second part, for a path that has no room for the tunnel's headers.
// Checksums change by differences, so both parts of a corrupted segment stay invalid.
#pragma once

#include "directory/bpf/headers.hpp"

namespace syntick::directory {

inline constexpr uint32_t kChunkSize = 128;
inline constexpr uint32_t kMaxSplitSize = 9216;

// Returns the sum of the bytes, or -1. Copies them to `target` unless that is 0.
SYNTICK_BPF_FUNCTION int64_t process_chunk(__sk_buff* packet, uint32_t offset, uint32_t size,
                                           uint32_t target) {
  alignas(8) uint8_t chunk[kChunkSize]{};
  const uint64_t bounded_size = bpf::clamp_size<1, kChunkSize>(size);
  if (call_helper<BPF_FUNC_skb_load_bytes>(packet, offset, chunk, bounded_size) != 0 ||
      (target != 0 &&
       call_helper<BPF_FUNC_skb_store_bytes>(packet, target, chunk, bounded_size, uint64_t{0}) != 0)) {
    return -1;
  }
  return call_helper<BPF_FUNC_csum_diff, uint32_t>(nullptr, 0, chunk, kChunkSize, 0);
}

// The same for a range of any size.
SYNTICK_BPF_FUNCTION int64_t process_range(__sk_buff* packet, uint32_t offset, uint32_t size,
                                           uint32_t target) {
  int64_t sum = 0;
  for (uint32_t done = 0; done < kMaxSplitSize && done < bpf::make_opaque(size); done += kChunkSize) {
    const int64_t chunk_sum =
        process_chunk(packet, offset + done, size - done, target == 0 ? 0 : target + done);
    if (chunk_sum < 0) return -1;
    sum += chunk_sum;
  }
  return sum;
}

SYNTICK_INLINE bool store_ip_size(__sk_buff* packet, uint32_t offset, const SessionPacket& segment,
                                  uint32_t size) {
  if (!segment.flow.is_ipv4())
    return store_bytes(packet, offset + 4, __builtin_bswap16(size - kIpv6HeaderSize));
  return store_bytes(packet, offset + 2, __builtin_bswap16(size)) &&
         call_helper<BPF_FUNC_l3_csum_replace>(packet, offset + 10, uint64_t{__builtin_bswap16(segment.size)},
                                               uint64_t{__builtin_bswap16(size)}, uint64_t{2}) == 0;
}

// `offset` is that of the segment's IP header. `head_size`, the first part's payload, is even.
SYNTICK_BPF_FUNCTION int keep_segment_part(__sk_buff* packet, uint32_t offset,
                                           const Words<SessionPacket>* input, uint32_t head_size,
                                           int is_tail) {
  if (input == nullptr) return false;
  const SessionPacket& segment = bpf::get_value(input);
  const uint32_t tcp = offset + segment.tcp_offset;
  const uint32_t payload = offset + segment.payload_offset;
  const uint32_t tail_size = segment.size - segment.payload_offset - head_size;
  const int64_t removed_sum = is_tail ? process_range(packet, payload, head_size, 0)
                                      : process_range(packet, payload + head_size, tail_size, 0);
  alignas(4) uint8_t fields[12]{};  // from the sequence number to the window
  if (removed_sum < 0 || !load_bytes(packet, tcp + 4, fields) ||
      (is_tail && process_range(packet, payload + head_size, tail_size, payload) < 0)) {
    return false;
  }
  uint64_t difference = finish_checksum(removed_sum + sum_bytes(fields, sizeof(fields)));
  if (is_tail) store_be32(fields, load_be32(fields) + head_size);
  fields[9] &= is_tail ? ~kCwr : ~(kFin | kPsh);
  difference = static_cast<uint16_t>(~finish_checksum(difference + sum_bytes(fields, sizeof(fields))));
  const uint32_t size = segment.size - (is_tail ? head_size : tail_size);
  // The helper applies only the second change to a checksum that is left for a device to finish.
  return store_bytes(packet, tcp + 4, fields) && store_ip_size(packet, offset, segment, size) &&
         call_helper<BPF_FUNC_l4_csum_replace>(packet, tcp + 16, uint64_t{0}, difference, uint64_t{0}) == 0 &&
         call_helper<BPF_FUNC_l4_csum_replace>(
             packet, tcp + 16, uint64_t{__builtin_bswap16(segment.size - segment.tcp_offset)},
             uint64_t{__builtin_bswap16(size - segment.tcp_offset)}, uint64_t{BPF_F_PSEUDO_HDR | 2}) == 0 &&
         call_helper<BPF_FUNC_skb_change_tail>(packet, offset + size, uint64_t{0}) == 0;
}

}  // namespace syntick::directory
