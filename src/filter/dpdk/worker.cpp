#include "filter/dpdk/worker.hpp"

#include <bit>
#include <cstring>

#include "cookie/syn_ack.hpp"
#include "filter/dpdk/idle_policy.hpp"
#include "responder/byte_masks.hpp"

namespace syntick {
namespace {

// Each pass over a batch prefetches a part of the next one, because a burst of prefetches stalls the loads.
constexpr size_t kPrefetchInterval = 4;

// The offset of the IP header, or 0 if the frame is not an IP packet for `mac_address`. Has no branch on the
// address family, which an attacker would vary.
SYNTICK_INLINE uint32_t find_own_packet(const uint8_t* frame, uint32_t size, MacAddress mac_address) {
  constexpr uint32_t kTypeAndVersionMask = to_wire(0xffff'f000);
  const uint32_t type_and_version = load_raw<uint32_t>(frame + 2 * kMacAddressSize) & kTypeAndVersionMask;
  const uint32_t mismatch = get_min(type_and_version ^ to_wire(kEtherTypeIpv4 << 16 | 0x4000U),
                                    type_and_version ^ to_wire(uint32_t{kEtherTypeIpv6} << 16 | 0x6000U));
  if ((load_raw<uint64_t>(frame) ^ static_cast<uint64_t>(mac_address)) << 16 != 0) [[unlikely]]
    return 0;
  if (mismatch == 0 && size > kMaxLinkHeaderSize) [[likely]]
    return kEthernetHeaderSize;
  return find_ip_header(frame, frame + size);
}

}  // namespace

// The packets of each address family are filtered apart, which fills the vector lanes.
struct DpdkWorker::Batch {
  Batch(std::span<rte_mbuf*> received_frames, QueueRole queue_role)
      : frames(received_frames), role(queue_role) {}

  // The passed frames in their order of arrival, and then the replies, which a full transmit ring thus drops
  // first.
  std::span<rte_mbuf*> list_output() {
    uint32_t first = kBatchSize;
    for (const uint64_t bits : passed_bits) first -= std::popcount(bits);
    for (uint32_t chunk = 0, end = first; end != kBatchSize; ++chunk)
      visit_bits(passed_bits[chunk], 64 * chunk, [&](uint32_t index) { output[end++] = frames[index]; });
    return {output + first, output + output_end};
  }

  std::span<rte_mbuf*> frames;
  QueueRole role;
  // These two have IPv4 from index 0, and IPv6 from kBatchSize.
  PacketView packets[2 * kBatchSize];
  uint16_t frame_indexes[2 * kBatchSize];
  size_t packet_counts[2]{};                // indexed by is_ipv4
  uint64_t passed_bits[kBatchSize / 64]{};  // indexed like `frames`
  rte_mbuf* output[2 * kBatchSize];         // replies from kBatchSize
  uint32_t output_end = kBatchSize;
  rte_mbuf* dropped[kBatchSize];
  uint32_t dropped_count = 0;
};

DpdkWorker::DpdkWorker(uint16_t index, const DpdkPort& port, Filter& filter, KeyReader keys,
                       HostLink* host_link)
    : index_(index),
      mac_address_(port.get_mac_address()),
      filter_(filter),
      keys_(keys),
      host_link_(host_link) {
  filter.set_prefetch_queue(&prefetch_queue_);
  for (const PortQueue queue : port.get_layout().list_worker_queues(index)) queues_.emplace_back(port, queue);
}

void DpdkWorker::run_loop(WorkerContext& context) {
  IdlePolicy idle_policy;
  while (context.continue_running()) {
    uint32_t frame_count = transmit_host_frames();
    uint32_t syn_count = 0;  // the last queue is the SYNs'
    for (FrameQueue& queue : queues_) frame_count += syn_count = serve_queue(queue);
    // A batch has a fixed cost, so a busy worker lets a trickle on its other queues gather for one more.
    if (syn_count > kBatchSize / 2 && frame_count - syn_count < kBatchSize / 8)
      frame_count += serve_queue(queues_.back());
    if (frame_count != 0) {
      idle_policy.count_frames(frame_count);
    } else if (const int64_t sleep_ns = idle_policy.get_sleep_ns(get_monotonic_ns()); sleep_ns != 0) {
      context.wait_for_input(std::span<const int>(), sleep_ns);
    }
  }
}

uint32_t DpdkWorker::serve_queue(FrameQueue& queue) {
  const std::span<rte_mbuf*> frames = queue.receive_batch(prefetch_queue_);
  const auto count = static_cast<uint32_t>(frames.size());
  if (count == 0) return 0;
  counters_.received_frames.add(count);
  counters_.batches.add();
  // A full ring drops SYNs for free, whereas shedding one costs half of answering it.
  filter_.update_load(get_monotonic_ns(), {});
  const LiveKeys& keys = keys_.get_live_keys(get_unix_time_ms());
  Batch batch(frames, queue.get_role());
  sort_frames(batch);
  filter_packets<true>(batch, keys);
  filter_packets<false>(batch, keys);
  transmit_frames(queue, batch.list_output());
  if (batch.dropped_count != 0) rte_pktmbuf_free_bulk(batch.dropped, batch.dropped_count);
  return count;
}

uint32_t DpdkWorker::transmit_host_frames() {
  if (index_ != 0 || host_link_ == nullptr) return 0;
  rte_mbuf* frames[kBatchSize];
  const uint32_t count = host_link_->take_frames(frames, kBatchSize);
  transmit_frames(queues_.front(), {frames, count});
  return count;
}

void DpdkWorker::sort_frames(Batch& batch) {
  const std::span<rte_mbuf*> frames = batch.frames;
  const MacAddress mac_address = mac_address_;
  size_t ipv4_end = 0;
  size_t ipv6_end = kBatchSize;
  for (size_t frame_index = 0; frame_index < frames.size(); ++frame_index) {
    rte_mbuf* frame = frames[frame_index];
    const uint8_t* data = get_frame_data(frame);
    const uint32_t size = frame->data_len;
    if (frame_index % kPrefetchInterval == 0) prefetch_queue_.prefetch_frames(1);
    const uint32_t ip_offset = find_own_packet(data, size, mac_address);
    if (ip_offset == 0) [[unlikely]] {
      pass_to_host(frame, batch.role);
      continue;
    }
    // Has no branch on the family.
    const size_t is_ipv6 = data[ip_offset] >> 5 & 1;
    const size_t index = ipv4_end ^ ((ipv4_end ^ ipv6_end) & (0 - is_ipv6));
    ipv6_end += is_ipv6;
    ipv4_end += is_ipv6 ^ 1;
    batch.frame_indexes[index] = frame_index;
    batch.packets[index] = {data + ip_offset, size - ip_offset};
  }
  batch.packet_counts[true] = ipv4_end;
  batch.packet_counts[false] = ipv6_end - kBatchSize;
}

template <bool kIsIpv4>
void DpdkWorker::filter_packets(Batch& batch, const LiveKeys& keys) {
  constexpr size_t kFirst = kIsIpv4 ? 0 : kBatchSize;
  const std::span packets(batch.packets + kFirst, batch.packet_counts[kIsIpv4]);
  if (packets.empty()) return;
  const uint16_t* frame_indexes = batch.frame_indexes + kFirst;
  rte_mbuf* const* frames = batch.frames.data();
  const BatchResult& result = filter_.process_batch(packets, keys);
  for (const uint16_t index : std::span(result.other_indexes, result.other_count)) {
    const Outcome outcome = result.outcomes[index];
    const uint16_t frame_index = frame_indexes[index];
    if (outcome == Outcome::kOtherTraffic && !is_for_service(packets[index])) {
      pass_to_host(frames[frame_index], batch.role);
    } else if (get_verdict(outcome) == Verdict::kPass) {
      address_to_sender(get_frame_data(frames[frame_index]));
      batch.passed_bits[frame_index / 64] |= uint64_t{1} << frame_index % 64;
    } else {
      batch.dropped[batch.dropped_count++] = frames[frame_index];
    }
  }
  rte_mbuf** output_end = batch.output + batch.output_end;
  visit_outcomes(result.outcomes, packets.size(), Outcome::kSynAnswered, [&](size_t index) {
    constexpr size_t kCopySize = (sizeof(SynAck<uint32_t, kIsIpv4>::words) + 15) / 16 * 16;
    rte_mbuf* frame = frames[frame_indexes[index]];
    uint8_t* data = get_frame_data(frame);
    const auto ip_offset = static_cast<uint32_t>(packets[index].data - data);
    frame->pkt_len = frame->data_len = ip_offset + result.reply_sizes[index];
    address_to_sender(data);
    if (index % kPrefetchInterval == 0) prefetch_queue_.prefetch_frames(1);
    std::memcpy(data + ip_offset, result.replies[index], kCopySize);
    *output_end++ = frame;
  });
  batch.output_end = output_end - batch.output;
  if (result.shed_count == 0) return;
  visit_outcomes(result.outcomes, packets.size(), Outcome::kShed, [&](uint32_t index) {
    batch.dropped[batch.dropped_count++] = frames[frame_indexes[index]];
  });
}

bool DpdkWorker::is_for_service(PacketView packet) const {
  const bool is_ipv4 = packet.data[0] >> 4 == 4;
  return packet.size >= (is_ipv4 ? kIpv4HeaderSize : kIpv6HeaderSize) &&
         filter_.get_services().contains_address(is_ipv4 ? Address::load_ipv4(packet.data + 16)
                                                         : Address::load_ipv6(packet.data + 24));
}

void DpdkWorker::pass_to_host(rte_mbuf* frame, QueueRole role) {
  if (host_link_ != nullptr && host_link_->pass_frame(frame, role == QueueRole::kControl))
    return counters_.host_frames.add();
  counters_.host_drops.add();
  rte_pktmbuf_free(frame);
}

void DpdkWorker::transmit_frames(FrameQueue& queue, std::span<rte_mbuf*> frames) {
  counters_.transmit_drops.add(queue.transmit_frames(frames, prefetch_queue_));
}

}  // namespace syntick
