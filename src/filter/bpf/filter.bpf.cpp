// The filter's XDP program. Frames for a service address go back to their sender, except SYNs, which are
// answered here, and malformed TCP. All other frames belong to the host: ARP, neighbour
// discovery, BGP, BFD.
#include "filter/bpf/admission.hpp"
#include "filter/bpf/classification.hpp"
#include "filter/bpf/load.hpp"
#include "lease/load_epoch.hpp"
#include "sample/bpf.hpp"
#include "xdp/bpf/general_syn.hpp"

namespace syntick::bpf {

SYNTICK_BPF_LICENSE;

// Reads the clocks and the key lease, once per kernel tick (1 to 10 ms): the verifier inlines the tick count,
// but not a clock.
SYNTICK_BPF_FUNCTION int start_tick(Words<XdpCpuState>* cpu_words, uint64_t jiffies) {
  const KeyLeases* lease = find_value(key_lease, 0U);
  if (cpu_words == nullptr || lease == nullptr) return 0;
  XdpCpuState& cpu = get_value(cpu_words);
  cpu.jiffies = jiffies;
  update_load(cpu_words, get_monotonic_ns());
  const auto boot_ms =
      static_cast<int64_t>(call_helper<BPF_FUNC_ktime_get_boot_ns, uint64_t>() / kMillisecondNs);
  if (!cpu.lease.is_current(*lease, boot_ms)) load_epoch(*lease, boot_ms, cpu.lease);
  return 0;
}

// Returns whether `segment` is the first to complete its handshake.
SYNTICK_BPF_FUNCTION int record_completion(const Words<LiveKeys>* keys, const Words<Segment>* segment) {
  Handshake handshake;
  if (keys == nullptr || segment == nullptr ||
      !validate_completion(get_value(keys), get_value(segment), handshake))
    return 0;
  discard_loaded_values();
  FilterState* state = find_filter_state();
  return state != nullptr && state->record_completion(get_value(segment)) == Validation::kValid;
}

// The functions that return XDP_TX leave the MAC addresses to syntick_filter().
namespace {

struct FrameContext : SynContext {
  XdpCpuState* cpu;
};

// Starts the cache misses on the next lines of the frame, so that they overlap the miss on the first. BPF has
// no prefetch instruction. Do not move it to the start of the program: see journal/xdp-offload.md.
SYNTICK_INLINE void prefetch_headers(const uint8_t* frame, const uint8_t* end) {
  SYNTICK_UNROLL
  for (uint32_t offset = 64; offset < 256; offset += 64) {
    const volatile uint8_t* line = frame + offset;
    if (line + 1 > end) break;
    static_cast<void>(*line);
  }
}

template <bool kIsIpv4>
SYNTICK_INLINE xdp_action answer_syn(xdp_md* context, XdpCpuState& cpu, const SynLocation& syn,
                                     const SlotKey& key, uint64_t hash) {
  const int outcome = (kIsIpv4 ? answer_ipv4_syn : answer_ipv6_syn)(context, &syn, get_words(key), hash);
  return finish_syn(cpu, static_cast<Outcome>(outcome));
}

// Returns XDP_PASS if the frame needs classify_packet_at().
template <bool kIsIpv4>
SYNTICK_INLINE xdp_action handle_common_syn(CommonSyn<kIsIpv4> syn, FrameContext& state) {
  uint8_t service_index = 0;
  if (!syn.is_syn() || has_probe_window(syn.get_window()) ||
      !syn.check_headers(get_services(), service_index)) [[unlikely]]
    return XDP_PASS;
  // Nothing else is live during the hash, which needs every register.
  keep_on_stack(syn);
  const auto get_key = [&]() __attribute__((always_inline)) { return syn.load_key(); };
  if (const xdp_action action = admit_syn(*state.cpu, service_index, ProbeAction::kNone, get_key);
      action != XDP_PASS)
    return action;
  discard_loaded_values();
  state.key = state.cpu->lease.epoch.keys.keys;
  state.tcp_size = syn.get_tcp_size();
  state.total_size = syn.get_total_size();
  discard_loaded_values();
  state.hash = hash_identity(state.key->hash_key, syn.load_identity());
  discard_loaded_values();
  const bool is_answered = CommonSyn<kIsIpv4>(syn).write_reply(state);
  discard_loaded_values();
  if (is_answered) [[likely]]
    return apply_outcome(*state.cpu, Outcome::kSynAnswered);
  const uint32_t tcp_offset = state.ip_offset + (kIsIpv4 ? kIpv4HeaderSize : kIpv6HeaderSize);
  const SynLocation location{state.ip_offset, tcp_offset, tcp_offset + state.tcp_size,
                             state.ip_offset + state.total_size};
  return answer_syn<kIsIpv4>(state.context, *state.cpu, location, *state.key, state.hash);
}

SYNTICK_INLINE ProbeAction detect_probe(xdp_md* context, const Classification& frame) {
  return has_probe_window(frame.segment.window) ? record_probe(ProbeRole::kFilter, context, frame.ip_offset)
                                                : ProbeAction::kNone;
}

SYNTICK_INLINE xdp_action handle_syn(xdp_md* context, XdpCpuState& cpu, const Classification& frame) {
  const Segment& syn = frame.segment;
  const auto get_key = [&]() __attribute__((always_inline)) { return SynKey{syn.flow, syn.sequence}; };
  if (const xdp_action action = admit_syn(cpu, frame.service.index, detect_probe(context, frame), get_key);
      action != XDP_PASS)
    return action;
  const uint32_t ip_offset = frame.ip_offset;
  const SynLocation location{ip_offset, ip_offset + syn.tcp_offset, ip_offset + syn.payload_offset,
                             frame.get_end_offset()};
  const SlotKey& key = cpu.lease.epoch.keys.keys[0];
  return syn.flow.is_ipv4() ? answer_syn<true>(context, cpu, location, key, 0)
                            : answer_syn<false>(context, cpu, location, key, 0);
}

SYNTICK_INLINE void count_completion(XdpCpuState& cpu, const Classification& frame) {
  ++cpu.sample_weight;
  if (cpu.lease.epoch.keys.count == 0 ||
      !cpu.validation_bucket.take_tokens(kValidationLimit, cpu.monotonic_ns / kMillisecondNs))
    return increment_counter(cpu.counters.completions, Validation::kSkipped);
  const bool is_valid = record_completion(get_words(cpu.lease.epoch.keys), get_words(frame.segment)) != 0;
  increment_counter(cpu.counters.completions, is_valid ? Validation::kValid : Validation::kInvalid);
  if (is_valid) cpu.traffic.get_count(frame.service.index, TrafficKind::kHandshake) += cpu.sample_weight;
  cpu.sample_weight = 0;
}

SYNTICK_INLINE void count_traffic(XdpCpuState& cpu, const Classification& frame) {
  const Segment& segment = frame.segment;
  if (!frame.service.is_service) {
    if (segment.is_syn()) ++cpu.traffic.get_count(frame.service.index, TrafficKind::kOtherPort);
  } else if ((segment.flags & (kSyn | kRst)) != 0 || frame.outcome == Outcome::kBadFlags) {
    increment_counter(cpu.traffic.counts[frame.service.index], get_traffic_kind(segment.flags));
  }
}

SYNTICK_INLINE xdp_action handle_frame(xdp_md* context, XdpCpuState& cpu) {
  Classification* frame = find_value(classifications, 0U);
  if (frame == nullptr) return XDP_ABORTED;
  if (!classify_frame(context, cpu, *frame)) return XDP_PASS;
  discard_loaded_values();
  if (frame->outcome == Outcome::kSynAnswered) return handle_syn(context, cpu, *frame);
  if (frame->outcome == Outcome::kSegment) {
    const bool is_truncated = Frame(context).get_size(frame->get_end_offset()) < frame->get_end_offset();
    frame->outcome = is_truncated ? Outcome::kTruncated : screen_segment(frame->segment.flags);
  }
  count_traffic(cpu, *frame);
  if (frame->outcome == Outcome::kSegment && frame->segment.is_completion_candidate()) {
    detect_probe(context, *frame);
    count_completion(cpu, *frame);
  }
  return apply_outcome(cpu, frame->outcome);
}

// Returns XDP_PASS if the frame needs handle_frame().
SYNTICK_INLINE xdp_action try_fast_path(FrameContext& state) {
  uint8_t* frame = get_packet_pointer(state.context->data);
  const uint8_t* end = get_packet_pointer(state.context->data_end);
  prefetch_headers(frame, end);
  const uint32_t ip_offset = find_own_packet(frame, end, *state.cpu);
  if (ip_offset == 0) return XDP_PASS;
  state.ip_offset = ip_offset;
  uint8_t* packet = frame + ip_offset;
  const uint16_t type = load_be16(packet - 2);
  if (type == kEtherTypeIpv4) [[likely]]
    return handle_common_syn<true>({packet, end}, state);
  return type == kEtherTypeIpv6 ? handle_common_syn<false>({packet, end}, state) : XDP_PASS;
}

}  // namespace

SYNTICK_BPF_SECTION("xdp.frags") int syntick_filter(xdp_md* context) {
  FrameContext state;
  state.context = context;
  state.cpu = find_cpu_state();
  if (state.cpu == nullptr) return XDP_ABORTED;
  if (const auto jiffies = call_helper<BPF_FUNC_jiffies64, uint64_t>(); jiffies != state.cpu->jiffies)
      [[unlikely]]
    start_tick(get_words(*state.cpu), jiffies);
  if (state.cpu->backlog.count_frame()) [[unlikely]]
    time_frame(get_words(*state.cpu));
  if (is_sample_due(SampleRing::advance_phase(state.cpu->sample_phase))) [[unlikely]]
    write_xdp_sample(context);
  keep_on_stack(state);
  xdp_action action = try_fast_path(state);
  discard_loaded_values();
  if (action == XDP_PASS) action = handle_frame(state.context, *state.cpu);
  if (action == XDP_TX) Frame(state.context).swap_addresses();
  return action;
}

}  // namespace syntick::bpf
