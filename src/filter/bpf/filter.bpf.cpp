// The filter's XDP program. Frames for a service address go back to their sender, except SYNs, which go to a
// worker, and malformed TCP. All other frames belong to the host: ARP, neighbour discovery, BGP, BFD.
#include "bpf/helpers.hpp"
#include "filter/bpf/abi.hpp"
#include "filter/bpf/offload.hpp"

namespace syntick::bpf {

SYNTICK_BPF_LICENSE;
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_XSKMAP, uint32_t, uint32_t, kMaxXdpQueues> sockets{};
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_ARRAY, uint32_t, XdpQueueState, kMaxXdpQueues, BPF_F_MMAPABLE> queues{};
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_HASH, uint32_t, XdpQueueRange, kMaxXdpQueues> members{};  // by ifindex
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
  uint32_t index = context->rx_queue_index;
  if (get_settings().is_aggregate) {
    const XdpQueueRange* range = find_value(members, uint32_t{context->ingress_ifindex});
    index = range != nullptr && index < range->count ? range->first_index + index : kUnassignedQueueIndex;
  }
  return find_value(queues, index % kMaxXdpQueues);
}

SYNTICK_INLINE bool is_worker_alive(const XdpQueueState& queue) {
  return queue.monotonic_ns < queue.heartbeat.deadline_ns;
}

SYNTICK_INLINE const LiveKeys& get_keys(const XdpQueueState& queue) {
  return queue.heartbeat.key_sets[queue.heartbeat.key_set_index & 1];
}

// Starts the cache miss on the second line of the headers, so that it overlaps the miss on the first. BPF has
// no prefetch instruction. Do not move it to the start of the program: see journal/xdp-offload.md.
SYNTICK_INLINE void prefetch_headers(const uint8_t* frame, const uint8_t* end) {
  const volatile uint8_t* second_line = frame + 64;
  if (second_line + 1 <= end) static_cast<void>(*second_line);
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

// Handles a frame for this station. One instance per EtherType lets the compiler drop the other family's
// code.
template <bool kIsIpv4>
class FrameHandler {
 public:
  SYNTICK_INLINE FrameHandler(xdp_md* context, XdpQueueState& queue, uint8_t* frame, uint8_t* packet,
                              const uint8_t* end)
      : context_(context), queue_(&queue), frame_(frame), packet_(packet), end_(end) {}

  SYNTICK_INLINE xdp_action handle_frame() {
    if (get_settings().is_offload && OffloadedSyn<kIsIpv4>(packet_, end_).is_syn()) {
      // Only the copy is live during the hash, which needs every register.
      FrameHandler copy = *this;
      keep_on_stack(copy);
      const xdp_action action = copy.try_offload();
      if (action != XDP_PASS) return action;
      discard_loaded_values();
      *this = copy;
    }
    return classify_frame();
  }

 private:
  static constexpr uint32_t kIpVersion = kIsIpv4 ? 4 : 6;
  static constexpr uint32_t kIpHeaderSize = kIsIpv4 ? kIpv4HeaderSize : kIpv6HeaderSize;

  static SYNTICK_INLINE const ServiceSet& get_services() { return get_settings().services; }

  // Returns XDP_PASS if the frame needs classify_frame().
  SYNTICK_INLINE xdp_action try_offload() {
    OffloadedSyn<kIsIpv4> syn(packet_, end_);
    if (!syn.check_headers(get_services())) return XDP_PASS;
    const LiveKeys& keys = get_keys(*queue_);
    if (!is_worker_alive(*queue_) || keys.count == 0) return XDP_PASS;
    if (queue_->reply_budget.balance_ns < get_settings().reply_interval_ns)
      return apply_outcome(Outcome::kShed);
    if (!syn.write_reply(keys.keys[0])) return XDP_PASS;
    discard_loaded_values();
    queue_->reply_budget.balance_ns -= get_settings().reply_interval_ns;
    return apply_outcome(Outcome::kSynAnswered);
  }

  SYNTICK_INLINE xdp_action classify_frame() {
    const auto& services = get_services();
    if (packet_ + kIpHeaderSize > end_ || packet_[0] >> 4 != kIpVersion) return XDP_PASS;
    Segment segment;
    const Outcome outcome = classify_headers(packet_, end_, services, segment);
    if (outcome == Outcome::kSynAnswered) return redirect_syn();
    if (outcome != Outcome::kSegment) return has_service_address() ? apply_outcome(outcome) : XDP_PASS;
    if (is_truncated(segment)) return apply_outcome(Outcome::kTruncated);
    if (segment.is_completion_candidate()) validate_segment(segment);
    return apply_outcome(Outcome::kSegment);
  }

  SYNTICK_INLINE bool has_service_address() const {
    return get_services().contains_address(kIsIpv4 ? Address::load_ipv4(packet_ + 16)
                                                   : Address::load_ipv6(packet_ + 24));
  }

  // A jumbo frame continues past `end_`, in further buffers.
  SYNTICK_INLINE bool is_truncated(const Segment& segment) const {
    const long frame_size = (packet_ - frame_) + segment.payload_offset + segment.payload_size;
    return frame_size > end_ - frame_ && frame_size > call_helper<BPF_FUNC_xdp_get_buff_len>(context_);
  }

  // The result is only counted, so timestamps are read only in the layout of RFC 7323, appendix A.
  SYNTICK_INLINE void validate_segment(Segment& segment) {
    if (!is_worker_alive(*queue_) || !queue_->validation_budget.try_charge(kValidationIntervalNs)) {
      ++queue_->counters.completions[static_cast<size_t>(Validation::kSkipped)];
      return;
    }
    const uint32_t options_offset = (make_opaque(uint32_t{segment.tcp_offset}) & 0x3ff) + kTcpHeaderSize;
    const uint8_t* options = packet_ + options_offset;
    if (options_offset + 12 <= segment.payload_offset && options + 12 <= end_ &&
        load_be32(options) == kTimestampsWord) {
      segment.options.has_timestamps = true;
      segment.options.timestamp_echo = load_be32(options + 8);
    }
    SegmentWords words{};
    __builtin_memcpy(&words, &segment, sizeof(segment));
    count_completion(context_, &words);
  }

  SYNTICK_INLINE xdp_action redirect_syn() {
    // The redirect fails for a dead process at once, because the kernel removes its sockets from the map.
    if (is_worker_alive(*queue_) &&
        call_helper<BPF_FUNC_redirect_map>(&sockets, queue_->index, uint64_t{XDP_TX}) == XDP_REDIRECT) {
      ++queue_->counters.redirected_syns;
      return XDP_REDIRECT;
    }
    ++queue_->counters.bypassed_syns;
    return return_frame();
  }

  SYNTICK_INLINE xdp_action apply_outcome(Outcome outcome) {
    const uint64_t index = make_opaque(static_cast<uint64_t>(outcome));
    if (index < kOutcomeCount) ++queue_->counters.packets[index];
    return get_verdict(outcome) == Verdict::kDrop ? XDP_DROP : return_frame();
  }

  SYNTICK_INLINE xdp_action return_frame() {
    swap_mac_addresses(frame_);
    return XDP_TX;
  }

  xdp_md* context_;
  XdpQueueState* queue_;
  uint8_t* frame_;
  uint8_t* packet_;
  const uint8_t* end_;
};

}  // namespace

SYNTICK_BPF_SECTION("xdp.frags") int syntick_filter(xdp_md* context) {
  XdpQueueState* queue = find_queue(context);
  if (queue == nullptr) return XDP_ABORTED;
  update_clock(*queue);
  uint8_t* frame = get_packet_pointer(context->data);
  const uint8_t* end = get_packet_pointer(context->data_end);
  prefetch_headers(frame, end);
  const uint32_t ip_offset = get_link_header_size(frame, end);
  // A switch floods frames for unknown stations; returning one would teach it a wrong port.
  if (ip_offset == 0 || load_mac_address(frame) != queue->mac_address) return XDP_PASS;
  uint8_t* packet = frame + ip_offset;
  const uint16_t type = load_be16(packet - 2);
  if (type == kEtherTypeIpv4) return FrameHandler<true>(context, *queue, frame, packet, end).handle_frame();
  if (type == kEtherTypeIpv6) return FrameHandler<false>(context, *queue, frame, packet, end).handle_frame();
  return XDP_PASS;
}

}  // namespace syntick::bpf
