// Reads, sums, resizes and writes any range of an XDP frame. A driver may put any part of a frame in
// fragments, which only kernel helpers reach; mlx5 with a jumbo MTU leaves the linear part empty.
#pragma once

#include "bpf/helpers.hpp"
#include "packet/checksum.hpp"
#include "packet/ethernet.hpp"

namespace syntick::bpf {

// Linux 6.12 allows 512 bytes of stack for a whole chain of calls, so the program's buffers are maps.
struct FrameChunk {
  static constexpr uint32_t kSize = 512;  // the most that its bpf_csum_diff() takes

  uint8_t bytes[kSize + 4];
};
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_PERCPU_ARRAY, uint32_t, FrameChunk, 1> frame_chunks{};

// The ones' complement sum of the first FrameChunk::kSize of `size` bytes at `offset`.
SYNTICK_BPF_FUNCTION int sum_frame_chunk(xdp_md* context, uint32_t offset, uint32_t size) {
  FrameChunk* chunk = find_value(frame_chunks, 0U);
  if (chunk == nullptr) return 0;
  const uint64_t chunk_size = clamp_size<1, FrameChunk::kSize>(size);
  store_raw(chunk->bytes + chunk_size, uint32_t{0});
  call_helper<BPF_FUNC_xdp_load_bytes>(context, offset, chunk->bytes, chunk_size);
  return call_helper<BPF_FUNC_csum_diff, int>(nullptr, 0, chunk->bytes, (chunk_size + 3) & ~3UL, 0);
}

// Adds `growth` bytes at the start of the frame, and moves the link header there. Returns 0 on success.
SYNTICK_BPF_FUNCTION int grow_frame_head(xdp_md* context, uint32_t link_header_size, int growth) {
  FrameChunk* chunk = find_value(frame_chunks, 0U);
  const uint64_t size = clamp_size<kEthernetHeaderSize, kMaxLinkHeaderSize>(link_header_size);
  return chunk == nullptr || call_helper<BPF_FUNC_xdp_load_bytes>(context, 0, chunk->bytes, size) != 0 ||
         call_helper<BPF_FUNC_xdp_adjust_head>(context, -growth) != 0 ||
         call_helper<BPF_FUNC_xdp_store_bytes>(context, 0, chunk->bytes, size) != 0;
}

// Every method loads the frame's bounds again. Packet pointers that lived longer would keep the verifier from
// merging the paths through the loops.
class Frame {
 public:
  SYNTICK_INLINE explicit Frame(xdp_md* context) : context_(context) {}

  // The frame's size. Ignores any fragments if the linear part has `required_size` bytes.
  SYNTICK_INLINE uint32_t get_size(uint32_t required_size) const {
    const auto linear_size = static_cast<uint32_t>(get_end() - get_pointer(0));
    return linear_size >= required_size ? linear_size
                                        : call_helper<BPF_FUNC_xdp_get_buff_len, uint32_t>(context_);
  }

  // `size` is a multiple of 4 from kMinSize to kMaxSize.
  template <uint32_t kMinSize, uint32_t kMaxSize>
  SYNTICK_INLINE void load_words(uint32_t offset, uint32_t size, uint8_t* output) const {
    copy_words<BPF_FUNC_xdp_load_bytes, kMinSize, kMaxSize>(offset, size, output);
  }
  template <uint32_t kMinSize, uint32_t kMaxSize>
  SYNTICK_INLINE void store_words(uint32_t offset, uint32_t size, uint8_t* input) const {
    copy_words<BPF_FUNC_xdp_store_bytes, kMinSize, kMaxSize>(offset, size, input);
  }

  // A sum for finish_checksum(). `size` is at most kMaxSize.
  template <uint32_t kMaxSize>
  SYNTICK_INLINE uint64_t sum_range(uint32_t offset, uint32_t size) const {
    constexpr uint32_t kBlockSize = 32;
    constexpr uint32_t kMaxDirectSize = kMaxSize < 1536 ? kMaxSize : 1536;  // more is copied
    const uint8_t* data = get_pointer(offset);
    const uint8_t* end = get_end();
    uint64_t sum = 0;
    if (size > kMaxDirectSize || end - data < size) [[unlikely]] {
#pragma nounroll
      for (uint32_t start = 0; start < kMaxSize && start < size; start += FrameChunk::kSize)
        sum += static_cast<uint32_t>(sum_frame_chunk(context_, offset + start, size - start));
      return sum;
    }
#pragma nounroll
    for (uint32_t count = 0; count < kMaxDirectSize / kBlockSize; ++count) {
      if (make_opaque(size / kBlockSize) <= count || data + kBlockSize > end) break;
      sum += sum_bytes(data, kBlockSize);
      data = make_opaque(data + kBlockSize);
    }
    // A new pointer, so that the verifier checks the rest once for all block counts.
    data = get_pointer(offset + (size & -kBlockSize));
    SYNTICK_UNROLL
    for (uint32_t step = kBlockSize / 2; step != 0; step /= 2) {
      if ((make_opaque(size) & step) == 0 || data + step > end) continue;
      sum += sum_bytes(data, step);
      data = make_opaque(data + step);
    }
    return sum;
  }

  // Keeps the first `link_header_size` bytes. A frame grows by at most kHeadGrowth.
  SYNTICK_INLINE bool resize(uint32_t link_header_size, uint32_t old_size, uint32_t new_size) const {
    const auto change = static_cast<int>(new_size - old_size);
    if (change == 0 || adjust_tail(change)) return true;
    // There is no tailroom, or the driver does not let fragments grow.
    return grow_frame_head(context_, link_header_size, kHeadGrowth) == 0 && adjust_tail(change - kHeadGrowth);
  }
  SYNTICK_INLINE bool adjust_tail(int change) const {
    return call_helper<BPF_FUNC_xdp_adjust_tail>(context_, change) == 0;
  }

  // Addresses the frame to its sender.
  SYNTICK_INLINE void swap_addresses() const {
    uint8_t* data = get_pointer(0);
    if (data + 2 * kMacAddressSize <= get_end()) [[likely]]
      return swap_mac_addresses(data);
    uint8_t addresses[2][kMacAddressSize];
    call_helper<BPF_FUNC_xdp_load_bytes>(context_, 0, addresses, sizeof(addresses));
    call_helper<BPF_FUNC_xdp_store_bytes>(context_, 0, addresses[1], kMacAddressSize);
    call_helper<BPF_FUNC_xdp_store_bytes>(context_, kMacAddressSize, addresses[0], kMacAddressSize);
  }

  // `offset` is at most kMaxOffset.
  SYNTICK_INLINE uint8_t* get_pointer(uint64_t offset) const {
    if (!__builtin_constant_p(offset)) offset = make_opaque(offset) & kMaxOffset;
    return get_packet_pointer(*static_cast<volatile uint32_t*>(&context_->data)) + offset;
  }
  SYNTICK_INLINE const uint8_t* get_end() const {
    return get_packet_pointer(*static_cast<volatile uint32_t*>(&context_->data_end));
  }

 private:
  static constexpr uint32_t kMaxOffset = 4095;
  // The kernel moves the start only if the linear part then holds an Ethernet header.
  static constexpr int kHeadGrowth = 32;

  template <bpf_func_id kHelper, uint32_t kMinSize, uint32_t kMaxSize>
  SYNTICK_INLINE void copy_words(uint32_t offset, uint32_t size, uint8_t* buffer) const {
    uint8_t* data = get_pointer(offset);
    const uint8_t* end = get_end();
    if (data + kMinSize > end || (kMinSize != kMaxSize && end - data < size)) [[unlikely]] {
      call_helper<kHelper>(context_, offset, buffer, clamp_size<kMinSize, kMaxSize>(size));
      return;
    }
    size = make_opaque(size);
    SYNTICK_UNROLL
    for (uint32_t start = 0; start < kMaxSize; start += 4) {
      if (start >= kMinSize && (start >= size || data + start + 4 > end)) break;
      if constexpr (kHelper == BPF_FUNC_xdp_load_bytes) {
        store_raw(buffer + start, load_raw<uint32_t>(data + start));
      } else {
        store_raw(data + start, load_raw<uint32_t>(buffer + start));
      }
    }
  }

  xdp_md* context_;
};

}  // namespace syntick::bpf
