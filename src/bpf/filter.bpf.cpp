// The filter's XDP program. Frames for a service address go back to their sender, except SYNs, which go to a
// worker, and malformed TCP. All other frames belong to the host: ARP, neighbour discovery, BGP, BFD.
#include "bpf/filter_abi.hpp"
#include "bpf/filter_offload.hpp"
#include "bpf/helpers.hpp"

namespace syntick::bpf {

SYNTICK_BPF_LICENSE;
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_XSKMAP, uint32_t, uint32_t, kMaxXdpQueues> sockets{};
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_ARRAY, uint32_t, XdpQueueState, kMaxXdpQueues, BPF_F_MMAPABLE> queues{};
SYNTICK_BPF_SECTION(".rodata.settings") const volatile uint64_t kSettingsWords[sizeof(XdpSettings) / 8]{};

namespace {

// Limits validation to about a tenth of a queue's CPU, whatever the rate of session packets or forged ACKs.
constexpr uint64_t kValidationIntervalNs = 1'000;

SYNTICK_INLINE const XdpSettings& get_settings() { return read_constant<XdpSettings>(kSettingsWords); }

class FrameHandler {
 public:
  SYNTICK_INLINE FrameHandler(uint8_t* frame, const uint8_t* end, uint32_t queue_index, XdpQueueState& queue)
      : frame_(frame), end_(end), queue_index_(queue_index), queue_(queue) {}

  // Returns XDP_PASS if `packet` needs handle_packet().
  template <bool kIsIpv4>
  SYNTICK_INLINE xdp_action try_offload(uint8_t* packet) {
    if (!is_worker_alive() || get_keys().count == 0) return XDP_PASS;
    OffloadedSyn<kIsIpv4> syn(packet, end_);
    if (!syn.check_headers(get_settings().services)) return XDP_PASS;
    if (!queue_.reply_budget.try_charge(get_settings().reply_interval_ns))
      return apply_outcome(Outcome::kShed);
    if (!syn.write_reply(get_keys().keys[0])) {
      queue_.reply_budget.balance_ns += get_settings().reply_interval_ns;
      return XDP_PASS;
    }
    return apply_outcome(Outcome::kSynAnswered);
  }

  SYNTICK_INLINE xdp_action handle_packet(xdp_md* context, const uint8_t* packet) {
    if (!has_service_address(packet)) return XDP_PASS;
    Segment segment;
    Outcome outcome = classify_headers(packet, end_, get_settings().services, segment);
    if (outcome == Outcome::kSynAnswered) return hand_over_syn();
    if (outcome == Outcome::kSegment) {
      if (is_truncated(context, packet, segment)) {
        outcome = Outcome::kTruncated;
      } else if (segment.is_completion_candidate()) {
        ++queue_.counters.completions[static_cast<size_t>(validate_segment(packet, segment))];
      }
    }
    return apply_outcome(outcome);
  }

 private:
  SYNTICK_INLINE bool is_worker_alive() const { return queue_.monotonic_ns < queue_.heartbeat.deadline_ns; }
  SYNTICK_INLINE const LiveKeys& get_keys() const {
    return queue_.heartbeat.key_sets[queue_.heartbeat.key_set_index & 1];
  }

  SYNTICK_INLINE bool has_service_address(const uint8_t* packet) const {
    if (packet + kIpv4HeaderSize > end_) return false;
    if (packet[0] >> 4 == 4) return get_settings().services.contains_address(Address::load_ipv4(packet + 16));
    return packet + kIpv6HeaderSize <= end_ &&
           get_settings().services.contains_address(Address::load_ipv6(packet + 24));
  }

  // A jumbo frame continues past `end_`, in further buffers.
  SYNTICK_INLINE bool is_truncated(xdp_md* context, const uint8_t* packet, const Segment& segment) const {
    const long frame_size = (packet - frame_) + segment.payload_offset + segment.payload_size;
    return frame_size > end_ - frame_ && frame_size > call_helper<BPF_FUNC_xdp_get_buff_len>(context);
  }

  SYNTICK_INLINE xdp_action return_frame() {
    swap_mac_addresses(frame_);
    return XDP_TX;
  }

  SYNTICK_INLINE xdp_action apply_outcome(Outcome outcome) {
    const uint64_t index = make_opaque(static_cast<uint64_t>(outcome));
    if (index < kOutcomeCount) ++queue_.counters.packets[index];
    return get_verdict(outcome) == Verdict::kDrop ? XDP_DROP : return_frame();
  }

  SYNTICK_INLINE xdp_action hand_over_syn() {
    // The redirect fails for a dead process at once, because the kernel removes its sockets from the map.
    if (is_worker_alive() &&
        call_helper<BPF_FUNC_redirect_map>(&sockets, queue_index_, uint64_t{XDP_TX}) == XDP_REDIRECT) {
      return XDP_REDIRECT;
    }
    ++queue_.counters.bypassed_syns;
    return return_frame();
  }

  // The result is only counted, so timestamps are read only in the layout of RFC 7323, appendix A.
  SYNTICK_INLINE Validation validate_segment(const uint8_t* packet, Segment& segment) {
    if (!is_worker_alive() || !queue_.validation_budget.try_charge(kValidationIntervalNs)) {
      return Validation::kSkipped;
    }
    const uint32_t options_offset = (make_opaque(uint32_t{segment.tcp_offset}) & 0x3ff) + kTcpHeaderSize;
    const uint8_t* options = packet + options_offset;
    if (options_offset + 12 <= segment.payload_offset && options + 12 <= end_ &&
        load_be32(options) == kTimestampsWord) {
      segment.options.has_timestamps = true;
      segment.options.timestamp_echo = load_be32(options + 8);
    }
    Handshake handshake;
    return validate_completion(get_keys(), segment, handshake) ? Validation::kValid : Validation::kInvalid;
  }

  uint8_t* frame_;
  const uint8_t* end_;
  uint32_t queue_index_;
  XdpQueueState& queue_;
};

// Reads the clock once per kernel tick (1 to 10 ms): the verifier inlines the tick count, but not the clock.
SYNTICK_INLINE void update_clock(XdpQueueState& queue) {
  const uint64_t jiffies = call_helper<BPF_FUNC_jiffies64, uint64_t>();
  if (jiffies == queue.jiffies) return;
  const uint64_t now_ns = get_monotonic_ns();
  queue.reply_budget.add_time(now_ns - queue.monotonic_ns, get_settings().reply_interval_ns);
  queue.validation_budget.add_time(now_ns - queue.monotonic_ns, kValidationIntervalNs);
  queue.jiffies = jiffies;
  queue.monotonic_ns = now_ns;
}

// Overlaps the miss on the second cache line of the headers with that on the first. BPF has no prefetch.
SYNTICK_INLINE void prefetch_headers(const uint8_t* frame, const uint8_t* end) {
  constexpr uint32_t kCacheLineSize = 64;
  if (frame + kCacheLineSize + 1 <= end)
    static_cast<void>(*static_cast<const volatile uint8_t*>(frame + kCacheLineSize));
}

}  // namespace

SYNTICK_BPF_SECTION("xdp.frags") int syntick_filter(xdp_md* context) {
  const uint32_t queue_index = context->rx_queue_index;
  XdpQueueState* queue = find_value(queues, queue_index % kMaxXdpQueues);
  if (queue == nullptr) return XDP_ABORTED;
  update_clock(*queue);

  uint8_t* frame = get_packet_pointer(context->data);
  const uint8_t* end = get_packet_pointer(context->data_end);
  prefetch_headers(frame, end);
  const uint32_t ip_offset = find_ip_header(frame, end);
  // A switch floods frames for unknown hosts; returning one would teach it a wrong port.
  if (ip_offset == 0 || load_mac_address(frame) != get_settings().mac_address) return XDP_PASS;

  uint8_t* packet = frame + ip_offset;
  FrameHandler handler(frame, end, queue_index, *queue);
  if (get_settings().is_offload) {
    const xdp_action action =
        packet[0] >> 4 == 4 ? handler.try_offload<true>(packet) : handler.try_offload<false>(packet);
    if (action != XDP_PASS) return action;
  }
  return handler.handle_packet(context, packet);
}

}  // namespace syntick::bpf
