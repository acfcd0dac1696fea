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

// A Segment, in a type that BTF can describe.
struct SegmentWords {
  uint32_t words[sizeof(Segment) / 4];
};

namespace {

// At most a million validations per second and queue, whatever the rate of session packets or forged ACKs.
constexpr uint64_t kValidationIntervalNs = 1'000;

SYNTICK_INLINE const XdpSettings& get_settings() { return read_constant<XdpSettings>(kSettingsWords); }

SYNTICK_INLINE XdpQueueState* find_queue(const xdp_md* context) {
  return find_value(queues, context->rx_queue_index % kMaxXdpQueues);
}

SYNTICK_INLINE bool is_worker_alive(const XdpQueueState& queue) {
  return queue.monotonic_ns < queue.heartbeat.deadline_ns;
}

SYNTICK_INLINE const LiveKeys& get_keys(const XdpQueueState& queue) {
  return queue.heartbeat.key_sets[queue.heartbeat.key_set_index & 1];
}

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

}  // namespace

SYNTICK_BPF_FUNCTION int count_completion(xdp_md* context, const SegmentWords* segment) {
  XdpQueueState* queue = find_queue(context);
  if (queue == nullptr || segment == nullptr) return 0;
  Handshake handshake;
  const bool is_valid =
      validate_completion(get_keys(*queue), __builtin_bit_cast(Segment, *segment), handshake);
  ++queue->counters.completions[static_cast<size_t>(is_valid ? Validation::kValid : Validation::kInvalid)];
  return 0;
}

namespace {

class FrameHandler {
 public:
  SYNTICK_INLINE FrameHandler(xdp_md* context, XdpQueueState& queue)
      : context_(context),
        queue_(queue),
        frame_(get_packet_pointer(context->data)),
        end_(get_packet_pointer(context->data_end)) {}

  // Returns XDP_PASS if the frame needs handle_frame().
  SYNTICK_INLINE xdp_action try_offload() {
    prefetch_headers();
    uint8_t* packet = find_packet();
    if (packet == nullptr || !is_worker_alive(queue_) || get_keys(queue_).count == 0) return XDP_PASS;
    return packet[0] >> 4 == 4 ? try_answer(OffloadedSyn<true>(packet, end_))
                               : try_answer(OffloadedSyn<false>(packet, end_));
  }

  SYNTICK_INLINE xdp_action handle_frame() {
    const uint8_t* packet = find_packet();
    if (packet == nullptr || !has_service_address(packet)) return XDP_PASS;
    Segment segment;
    Outcome outcome = classify_headers(packet, end_, get_settings().services, segment);
    if (outcome == Outcome::kSynAnswered) return hand_over_syn();
    if (outcome == Outcome::kSegment) {
      if (is_truncated(packet, segment)) {
        outcome = Outcome::kTruncated;
      } else if (segment.is_completion_candidate()) {
        validate_segment(packet, segment);
      }
    }
    return apply_outcome(outcome);
  }

 private:
  // Overlaps the miss on the second cache line of the headers with that on the first. BPF has no prefetch.
  SYNTICK_INLINE void prefetch_headers() const {
    const uint8_t* second_line = frame_ + 64;
    if (second_line + 1 <= end_) static_cast<void>(*static_cast<const volatile uint8_t*>(second_line));
  }

  // A switch floods frames for unknown stations; returning one would teach it a wrong port.
  SYNTICK_INLINE uint8_t* find_packet() const {
    const uint32_t ip_offset = find_ip_header(frame_, end_);
    return ip_offset != 0 && load_mac_address(frame_) == get_settings().mac_address ? frame_ + ip_offset
                                                                                    : nullptr;
  }

  template <bool kIsIpv4>
  SYNTICK_INLINE xdp_action try_answer(OffloadedSyn<kIsIpv4> syn) {
    const XdpSettings& settings = get_settings();
    if (!syn.check_headers(settings.services)) return XDP_PASS;
    if (!queue_.reply_budget.try_charge(settings.reply_interval_ns)) return apply_outcome(Outcome::kShed);
    if (syn.write_reply(get_keys(queue_).keys[0])) return apply_outcome(Outcome::kSynAnswered);
    queue_.reply_budget.balance_ns += settings.reply_interval_ns;
    return XDP_PASS;
  }

  SYNTICK_INLINE bool has_service_address(const uint8_t* packet) const {
    if (packet + kIpv4HeaderSize > end_) return false;
    if (packet[0] >> 4 == 4) return get_settings().services.contains_address(Address::load_ipv4(packet + 16));
    return packet + kIpv6HeaderSize <= end_ &&
           get_settings().services.contains_address(Address::load_ipv6(packet + 24));
  }

  // A jumbo frame continues past `end_`, in further buffers.
  SYNTICK_INLINE bool is_truncated(const uint8_t* packet, const Segment& segment) const {
    const long frame_size = (packet - frame_) + segment.payload_offset + segment.payload_size;
    return frame_size > end_ - frame_ && frame_size > call_helper<BPF_FUNC_xdp_get_buff_len>(context_);
  }

  // The result is only counted, so timestamps are read only in the layout of RFC 7323, appendix A.
  SYNTICK_INLINE void validate_segment(const uint8_t* packet, Segment& segment) {
    if (!is_worker_alive(queue_) || !queue_.validation_budget.try_charge(kValidationIntervalNs)) {
      ++queue_.counters.completions[static_cast<size_t>(Validation::kSkipped)];
      return;
    }
    const uint32_t options_offset = (make_opaque(uint32_t{segment.tcp_offset}) & 0x3ff) + kTcpHeaderSize;
    const uint8_t* options = packet + options_offset;
    if (options_offset + 12 <= segment.payload_offset && options + 12 <= end_ &&
        load_be32(options) == kTimestampsWord) {
      segment.options.has_timestamps = true;
      segment.options.timestamp_echo = load_be32(options + 8);
    }
    SegmentWords words{};
    __builtin_memcpy(&words, &segment, sizeof(segment));
    count_completion(context_, &words);
  }

  SYNTICK_INLINE xdp_action hand_over_syn() {
    // The redirect fails for a dead process at once, because the kernel removes its sockets from the map.
    if (is_worker_alive(queue_) && call_helper<BPF_FUNC_redirect_map>(&sockets, context_->rx_queue_index,
                                                                      uint64_t{XDP_TX}) == XDP_REDIRECT) {
      return XDP_REDIRECT;
    }
    ++queue_.counters.bypassed_syns;
    return return_frame();
  }

  SYNTICK_INLINE xdp_action apply_outcome(Outcome outcome) {
    const uint64_t index = make_opaque(static_cast<uint64_t>(outcome));
    if (index < kOutcomeCount) ++queue_.counters.packets[index];
    return get_verdict(outcome) == Verdict::kDrop ? XDP_DROP : return_frame();
  }

  SYNTICK_INLINE xdp_action return_frame() {
    swap_mac_addresses(frame_);
    return XDP_TX;
  }

  xdp_md* context_;
  XdpQueueState& queue_;
  uint8_t* frame_;
  const uint8_t* end_;
};

}  // namespace

SYNTICK_BPF_SECTION("xdp.frags") int syntick_filter(xdp_md* context) {
  XdpQueueState* queue = find_queue(context);
  if (queue == nullptr) return XDP_ABORTED;
  update_clock(*queue);
  if (get_settings().is_offload) {
    const xdp_action action = FrameHandler(context, *queue).try_offload();
    if (action != XDP_PASS) return action;
  }
  return FrameHandler(context, *queue).handle_frame();
}

}  // namespace syntick::bpf
