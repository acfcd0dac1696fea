#include "filter/dpdk/worker.hpp"

#include <rte_pause.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstring>
#include <numeric>

#include "cookie/syn_ack.hpp"
#include "filter/dpdk/idle_policy.hpp"
#include "responder/byte_masks.hpp"

namespace syntick {
namespace {

constexpr int kPauseCount = 16;           // between empty polls
constexpr int kMaxSynBatchCount = 4;      // between polls of the other queues
constexpr int kMaxSegmentBatchCount = 8;  // between polls of the SYNs' queue
// In the passes before and after the lanes.
constexpr uint32_t kFramesPerPrefetchStep = 16;

// A set of a batch's frames.
struct FrameBits {
  uint64_t words[FrameQueue::kBatchSize / 64]{};

  void add_frame(uint32_t index) { words[index / 64] |= uint64_t{1} << index % 64; }
  // In their order of arrival.
  template <class Visitor>
  SYNTICK_INLINE void visit_frames(Visitor visit) const {
    for (uint32_t index = 0; index < std::size(words); ++index) visit_bits(words[index], 64 * index, visit);
  }
};

// One bit for each of a few frames.
struct FamilyBits {
  uint64_t ipv4 = 0;
  uint64_t ipv6 = 0;
};

// Addresses the frames of four `payloads` to their senders, and finds those that were untagged IP packets for
// `mac_address`.
SYNTICK_INLINE FamilyBits swap_and_classify_frames(const PacketView* payloads, MacAddress mac_address) {
  using Words = int32_t __attribute__((vector_size(16)));
  __m128i* const headers[] = {get_link_header(payloads[0]), get_link_header(payloads[1]),
                              get_link_header(payloads[2]), get_link_header(payloads[3])};
  // A frame can occur twice, so all loads precede the stores.
  __m128 words[4];
  SYNTICK_UNROLL
  for (int index = 0; index < 4; ++index) words[index] = __m128(_mm_loadu_si128(headers[index]));
  SYNTICK_UNROLL
  for (int index = 0; index < 4; ++index)
    _mm_storeu_si128(headers[index], swap_addresses(__m128i(words[index])));
  _MM_TRANSPOSE4_PS(words[0], words[1], words[2], words[3]);
  const auto* views = reinterpret_cast<const float*>(payloads);
  const __m128 sizes = _mm_movelh_ps(_mm_unpackhi_ps(_mm_loadu_ps(views), _mm_loadu_ps(views + 4)),
                                     _mm_unpackhi_ps(_mm_loadu_ps(views + 8), _mm_loadu_ps(views + 12)));
  static_assert(offsetof(PacketView, size) == 8 && sizeof(PacketView) == 16);
  const auto address = static_cast<uint64_t>(mac_address);
  const Words is_own = (Words(words[0]) == static_cast<int32_t>(address)) &
                       ((Words(words[1]) & 0xffff) == static_cast<int32_t>(address >> 32)) &
                       (Words(sizes) > int32_t{kMaxLinkHeaderSize - kEthernetHeaderSize});
  const Words type_and_version = Words(words[3]) & is_own & static_cast<int32_t>(to_wire(0xffff'f000));
  const auto find_family = [&](uint32_t type, uint32_t version) -> uint64_t {
    return _mm_movemask_ps(
        __m128(type_and_version == static_cast<int32_t>(to_wire(type << 16 | version << 12))));
  };
  return {find_family(kEtherTypeIpv4, 4), find_family(kEtherTypeIpv6, 6)};
}

constexpr auto kAscendingIndexes = [] {
  std::array<uint8_t, FrameQueue::kBatchSize> indexes{};
  std::iota(indexes.begin(), indexes.end(), 0);
  return indexes;
}();

}  // namespace

// The packets of each address family are filtered apart, which fills the vector lanes, and in any order.
struct DpdkWorker::Batch {
  explicit Batch(FrameQueue::Batch& received)
      : frames(received.frames, received.count), ipv4_packets(received.payloads) {}

  // The passed frames in their order of arrival, and then the replies, which a full transmit ring thus drops
  // first.
  std::span<rte_mbuf*> list_output() {
    const uint32_t first = kBatchSize - passed_count;
    passed.visit_frames([&, end = first](uint32_t index) mutable { output[end++] = frames[index]; });
    return {output + first, output + output_end};
  }

  std::span<rte_mbuf*> frames;
  PacketView* ipv4_packets;  // in the received batch's own array, so that most need not move
  PacketView ipv6_packets[kBatchSize];
  // These two are indexed by is_ipv4.
  std::array<uint8_t, kBatchSize> frame_indexes[2];
  size_t packet_counts[2]{};
  FrameBits for_host;
  FrameBits passed;
  uint32_t passed_count = 0;
  rte_mbuf* output[2 * kBatchSize];  // replies from kBatchSize
  uint32_t output_end = kBatchSize;
  rte_mbuf* dropped[kBatchSize];
  uint32_t dropped_count = 0;
};

DpdkWorker::DpdkWorker(uint16_t index, DpdkPort& port, Filter& filter, KeyReader keys, HostLink* host_link)
    : index_(index),
      mac_address_(port.get_mac_address()),
      filter_(filter),
      keys_(keys),
      host_link_(host_link) {
  filter.set_prefetch_queue(&prefetch_queue_);
  filter.allow_in_place_replies();
  for (const PortQueue queue : port.get_layout().list_worker_queues(index)) queues_.emplace_back(port, queue);
}

void DpdkWorker::run_loop(WorkerContext& context) {
  IdlePolicy idle_policy;
  while (context.continue_running()) {
    const int64_t now_ns = get_monotonic_ns();
    const uint32_t frame_count = serve_queues(now_ns);
    if (frame_count != 0) {
      idle_policy.count_frames(frame_count);
    } else if (const int64_t sleep_ns = idle_policy.get_sleep_ns(now_ns); sleep_ns == 0) {
      // Leaves the core to its other hardware thread.
      for (int count = 0; count < kPauseCount; ++count) rte_pause();
    } else {
      context.wait_for_input(std::span<const int>(), sleep_ns);
    }
  }
}

uint32_t DpdkWorker::serve_queues(int64_t now_ns) {
  FrameQueue& syn_queue = queues_.back();
  uint32_t other_count = 0;
  // Forged segments share the sessions' queue, so in overload the SYNs' ring must be the one that overflows.
  for (int round = 0; round < kMaxSegmentBatchCount; ++round, now_ns = get_monotonic_ns()) {
    uint32_t count = transmit_host_frames();
    for (FrameQueue& queue : std::span(queues_).first(queues_.size() - 1))
      count += serve_queue(queue, now_ns);
    other_count += count;
    if (count < kBatchSize - ReceiveRing::kMinBurstSize) break;
    syn_queue.defer_stealing(now_ns);  // another worker's SYNs must not delay this one's sessions
  }
  uint32_t syn_count = serve_queue(syn_queue, now_ns);
  uint32_t frame_count = other_count + syn_count;
  // A batch has a fixed cost, so a busy worker lets a trickle on its other queues gather.
  if (other_count >= kBatchSize / 4) return frame_count;
  for (int count = 1; count < kMaxSynBatchCount && syn_count > kBatchSize / 2; ++count)
    frame_count += syn_count = serve_queue(syn_queue, get_monotonic_ns());
  return frame_count;
}

uint32_t DpdkWorker::serve_queue(FrameQueue& queue, int64_t now_ns) {
  FrameQueue::Batch& received = queue.receive_batch(now_ns, prefetch_queue_);
  const uint32_t count = received.count;
  if (count == 0) return 0;
  counters_.received_frames.add(count);
  counters_.batches.add();
  counters_.stolen_frames.add(received.stolen_count);
  // A full ring drops SYNs for free, whereas shedding one costs half of answering it.
  filter_.update_load(get_monotonic_ns(), {});  // after a stall, `now_ns` is older than the frames
  filter_.get_screen().set_backlogged(queue.is_backlogged());
  const LiveKeys& keys = keys_.get_live_keys(get_unix_time_ms());
  Batch batch(received);
  sort_frames(batch);
  filter_packets<true>(batch, keys);
  filter_packets<false>(batch, keys);
  batch.for_host.visit_frames([&](uint32_t index) { pass_to_host(batch.frames[index], queue.get_role()); });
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
  PacketView* const packets = batch.ipv4_packets;
  const auto count = static_cast<uint32_t>(batch.frames.size());
  const MacAddress mac_address = mac_address_;
  uint8_t gaps[kBatchSize];  // the ascending indexes of the frames that are not IPv4
  uint32_t gap_count = 0;
  uint32_t ipv6_count = 0;
  for (uint32_t first = 0; first < count; first += 64) {
    FamilyBits bits;
    for (uint32_t end = RTE_ALIGN_CEIL(std::min(count - first, 64U), 4); end != 0; end -= 4) {
      if (end % kFramesPerPrefetchStep == 0) prefetch_queue_.prefetch_step();
      const FamilyBits found = swap_and_classify_frames(packets + first + end - 4, mac_address);
      bits = {bits.ipv4 << 4 | found.ipv4, bits.ipv6 << 4 | found.ipv6};
    }
    const uint64_t all = get_chunk_mask(first, count);
    visit_bits(all & ~(bits.ipv4 | bits.ipv6), first, [&](uint32_t index) {
      if (!find_tagged_packet(batch.frames[index], packets[index])) return batch.for_host.add_frame(index);
      (packets[index].data[0] >> 4 == 4 ? bits.ipv4 : bits.ipv6) |= uint64_t{1} << (index - first);
    });
    visit_bits(all & ~bits.ipv4, first, [&](uint32_t index) {
      gaps[gap_count++] = index;
      batch.ipv6_packets[ipv6_count] = packets[index];
      batch.frame_indexes[false][ipv6_count] = index;
      ipv6_count += bits.ipv6 >> (index - first) & 1;
    });
  }
  batch.packet_counts[false] = ipv6_count;
  batch.packet_counts[true] = count - gap_count;
  if (gap_count == count) return;
  // From the last gap to the first, the array's last packet fills it.
  auto& indexes = batch.frame_indexes[true] = kAscendingIndexes;
  for (uint32_t last = count - 1; gap_count != 0; --last) {
    const uint32_t gap = gaps[--gap_count];
    packets[gap] = packets[last];
    indexes[gap] = indexes[last];
  }
}

bool DpdkWorker::find_tagged_packet(rte_mbuf* frame, PacketView& packet) const {
  const uint8_t* data = get_frame_data(frame);
  const uint32_t offset = find_ip_header(data, data + frame->data_len);
  packet = {data + offset, frame->data_len - offset};
  return offset != 0 && load_mac_address(data + kMacAddressSize) == mac_address_;
}

template <bool kIsIpv4>
void DpdkWorker::filter_packets(Batch& batch, const LiveKeys& keys) {
  const std::span packets(kIsIpv4 ? batch.ipv4_packets : batch.ipv6_packets, batch.packet_counts[kIsIpv4]);
  if (packets.empty()) return;
  const uint8_t* frame_indexes = batch.frame_indexes[kIsIpv4].data();
  rte_mbuf* const* frames = batch.frames.data();
  const BatchResult& result = filter_.process_batch(packets, keys);
  for (const uint16_t index : std::span(result.other_indexes, result.other_count)) {
    const Outcome outcome = result.outcomes[index];
    const uint16_t frame_index = frame_indexes[index];
    if (outcome == Outcome::kOtherTraffic && !is_for_service(packets[index])) {
      batch.for_host.add_frame(frame_index);
    } else if (get_verdict(outcome) == Verdict::kPass) {
      batch.passed.add_frame(frame_index);
      ++batch.passed_count;
    } else {
      batch.dropped[batch.dropped_count++] = frames[frame_index];
    }
  }
  rte_mbuf** output_end = batch.output + batch.output_end;
  const auto write_reply = [&](size_t index) __attribute__((always_inline)) {
    constexpr size_t kCopySize = (sizeof(SynAck<uint32_t, kIsIpv4>::words) + 15) / 16 * 16;
    rte_mbuf* frame = frames[frame_indexes[index]];
    const uint32_t size = result.reply_sizes[index];
    frame->pkt_len = frame->data_len = frame->data_len - packets[index].size + (size & ~kInPlaceFlag);
    if ((size & kInPlaceFlag) == 0)
      std::memcpy(const_cast<uint8_t*>(packets[index].data), result.replies[index], kCopySize);
    *output_end++ = frame;
  };
  // A flood's SYNs come in runs, which need no test for each.
  constexpr size_t kRunSize = kFramesPerPrefetchStep;
  static_assert(kRunSize == 16);
  for (uint32_t first = 0; first < packets.size(); first += kMaxChunkSize) {
    uint64_t bits =
        find_bytes(result.outcomes + first, Outcome::kSynAnswered) & get_chunk_mask(first, packets.size());
    for (size_t run = first; bits != 0; run += kRunSize, bits >>= kRunSize) {
      prefetch_queue_.prefetch_step();
      if (static_cast<uint16_t>(bits) != UINT16_MAX) {
        visit_bits(static_cast<uint16_t>(bits), run, write_reply);
        continue;
      }
#pragma GCC unroll 4
      for (size_t index = run; index < run + kRunSize; ++index) write_reply(index);
    }
  }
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
  swap_mac_addresses(get_frame_data(frame));  // undoes sort_frames()
  if (host_link_ != nullptr && host_link_->pass_frame(frame, role == QueueRole::kControl))
    return counters_.host_frames.add();
  counters_.host_drops.add();
  rte_pktmbuf_free(frame);
}

void DpdkWorker::transmit_frames(FrameQueue& queue, std::span<rte_mbuf*> frames) {
  counters_.transmit_drops.add(queue.transmit_frames(frames, prefetch_queue_));
}

}  // namespace syntick
