#include "filter/dpdk/worker.hpp"

#include <cstring>
#include <utility>

#include "cookie/syn_ack.hpp"
#include "filter/dpdk/idle_policy.hpp"
#include "responder/byte_masks.hpp"

namespace syntick {
namespace {

constexpr uint32_t kReplyCopySize = sizeof(SynAck<uint32_t, false>::words);

// As find_ip_header(), without a branch on the address family, which an attacker would vary.
SYNTICK_INLINE uint32_t find_own_packet(const uint8_t* frame, uint32_t size, MacAddress mac_address) {
  if (load_mac_address(frame) != mac_address) [[unlikely]]
    return 0;
  const uint32_t type_and_version = load_be32(frame + 2 * kMacAddressSize) >> 12;
  const uint32_t mismatch =
      get_min(type_and_version ^ (kEtherTypeIpv4 << 4 | 4U), type_and_version ^ (kEtherTypeIpv6 << 4 | 6U));
  if (mismatch == 0 && size > kMaxLinkHeaderSize) [[likely]]
    return kEthernetHeaderSize;
  return find_ip_header(frame, frame + size);
}

}  // namespace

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
    for (FrameQueue& queue : queues_) frame_count += serve_queue(queue);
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
  filter_frames(frames, queue.get_role());
  transmit_frames(queue);
  rte_pktmbuf_free_bulk(dropped_.frames, std::exchange(dropped_.count, 0));
  return count;
}

uint32_t DpdkWorker::transmit_host_frames() {
  if (index_ != 0 || host_link_ == nullptr) return 0;
  const uint32_t count = returned_.count = host_link_->take_frames(returned_.frames, kBatchSize);
  transmit_frames(queues_.front());
  return count;
}

void DpdkWorker::filter_frames(std::span<rte_mbuf*> frames, QueueRole role) {
  PacketView packets[kBatchSize];
  uint32_t packet_count = 0;
  const MacAddress mac_address = mac_address_;
  for (rte_mbuf* frame : frames) {
    const uint8_t* data = get_frame_data(frame);
    const uint32_t ip_offset = find_own_packet(data, frame->data_len, mac_address);
    if (ip_offset == 0) [[unlikely]] {
      pass_to_host(frame, role);
      continue;
    }
    frames[packet_count] = frame;
    packets[packet_count++] = {data + ip_offset, frame->data_len - ip_offset};
  }
  if (packet_count == 0) return;
  const BatchResult& result =
      filter_.process_batch({packets, packet_count}, keys_.get_live_keys(get_unix_time_ms()));

  // Sessions' frames come first, so a full transmit ring drops replies before them.
  uint32_t returned_count = 0;
  uint32_t dropped_count = 0;
  for (const uint16_t index : std::span(result.other_indexes, result.other_count)) {
    const Outcome outcome = result.outcomes[index];
    if (outcome == Outcome::kOtherTraffic && !is_for_service(packets[index])) {
      pass_to_host(frames[index], role);
    } else if (get_verdict(outcome) == Verdict::kPass) {
      swap_mac_addresses(get_frame_data(frames[index]));
      returned_.frames[returned_count++] = frames[index];
    } else {
      dropped_.frames[dropped_count++] = frames[index];
    }
  }
  visit_outcomes(result.outcomes, packet_count, Outcome::kSynAnswered, [&](uint32_t index) {
    rte_mbuf* frame = frames[index];
    uint8_t* data = get_frame_data(frame);
    const auto ip_offset = static_cast<uint32_t>(packets[index].data - data);
    swap_mac_addresses(data);
    std::memcpy(data + ip_offset, result.replies[index], kReplyCopySize);
    frame->pkt_len = frame->data_len = ip_offset + result.reply_sizes[index];
    returned_.frames[returned_count++] = frame;
  });
  if (result.shed_count != 0) {
    visit_outcomes(result.outcomes, packet_count, Outcome::kShed,
                   [&](uint32_t index) { dropped_.frames[dropped_count++] = frames[index]; });
  }
  returned_.count = returned_count;
  dropped_.count = dropped_count;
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

void DpdkWorker::transmit_frames(FrameQueue& queue) {
  counters_.transmit_drops.add(
      queue.transmit_frames({returned_.frames, std::exchange(returned_.count, 0)}, prefetch_queue_));
}

}  // namespace syntick
