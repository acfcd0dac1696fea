// The sample ring of a BPF program. The process maps the value of `sample_ring`, and passes it to
// Node::set_sample_ring(). The map need not outlive the program.
#pragma once

#include "packet/ethernet.hpp"
#include "probe/bpf.hpp"
#include "sample/ring.hpp"

namespace syntick::bpf {

SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_ARRAY, uint32_t, Words<SampleRing>, 1, BPF_F_MMAPABLE> sample_ring{};

SYNTICK_INLINE SampleRing* find_sample_ring() {
  return reinterpret_cast<SampleRing*>(find_value(sample_ring, 0U));
}

// `phase` is random, or from SampleRing::advance_phase().
SYNTICK_INLINE bool is_sample_due(uint32_t phase) {
  const SampleRing* ring = find_sample_ring();
  return ring != nullptr && SampleRing::select_index(phase, ring->interval.load()) == 0;
}

SYNTICK_INLINE bool is_random_sample_due() {
  return is_sample_due(call_helper<BPF_FUNC_get_prandom_u32, uint32_t>());
}

// Returns the record's position in the ring, or -1.
SYNTICK_INLINE int write_sample(auto* context, uint32_t ip_offset, uint32_t frame_size) {
  SampleRing* ring = find_sample_ring();
  if (ring == nullptr || frame_size <= ip_offset) return -1;
  const uint64_t size = clamp_size<1, SampleRecord::kMaxSize>(frame_size - ip_offset);
  const uint64_t index = ring->start_record(get_monotonic_ns(), ring->interval.load(), size);
  SampleRecord& record = ring->get_record(index);
  if (!load_bytes(context, ip_offset, reinterpret_cast<uint8_t*>(record.words), size)) return -1;
  record.set_tag(index + 1);
  return static_cast<int>(index % SampleRing::kRecordCount);
}

SYNTICK_BPF_FUNCTION int write_xdp_sample(xdp_md* context) {
  alignas(2) uint8_t link_header[kMaxLinkHeaderSize + 1];
  if (!load_bytes(context, 0, link_header, sizeof(link_header))) return -1;
  const uint32_t ip_offset = get_link_header_size(link_header, link_header + sizeof(link_header));
  const uint16_t type = load_be16(link_header + ip_offset - 2);
  if (type != kEtherTypeIpv4 && type != kEtherTypeIpv6) return -1;
  return write_sample(context, ip_offset, call_helper<BPF_FUNC_xdp_get_buff_len, uint32_t>(context));
}

// For a frame that a later program may sample. `position` is from write_xdp_sample().
SYNTICK_INLINE void discard_sample(int position) {
  if (SampleRing* ring = find_sample_ring()) ring->get_record(make_opaque(position)).set_tag(0);
}

// Call for every packet.
SYNTICK_BPF_FUNCTION int sample_tc_packet(__sk_buff* context, uint32_t ip_offset) {
  return is_random_sample_due() ? write_sample(context, ip_offset, context->len) : -1;
}

}  // namespace syntick::bpf
