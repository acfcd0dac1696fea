#include "fleet/probes/probe_client.hpp"

#include <algorithm>

#include "packet/parse.hpp"
#include "packet/write.hpp"

namespace syntick {
namespace {

constexpr int64_t kMinProbeTimeoutMs = 300;
constexpr int64_t kMaxProbeTimeoutMs = 1500;
// Lets the completion open its connection before a keepalive asks for it.
constexpr int64_t kKeepaliveDelayMs = 20;
constexpr int kMaxKeepaliveCount = 3;
// Sampling stops if the command's main thread does.
constexpr int64_t kPlanLifetimeMs = 2000;
constexpr int64_t kMaxSampleBurstMs = 50;
constexpr uint64_t kServerPathInterval = 8;
constexpr double kRttDecayPerPlan = 0.7;
// Linux's ephemeral ports.
constexpr uint16_t kFirstProbePort = 32768;
constexpr uint16_t kProbePortCount = 28232;

// A SYN has the layout of Linux's, so that it takes the same code paths as a player's.
EncodedOptions encode_probe_options(const Segment& segment) {
  constexpr uint32_t kNopWord = 0x01010101;
  EncodedOptions options{};
  if (segment.flags == kRst) return options;
  options.append_word(segment.is_syn() ? kMssWord | (segment.flow.is_ipv4() ? 1460 : 1440) : kNopWord);
  options.append_word(segment.is_syn() ? kSackAndTimestampsWord : kTimestampsWord);
  options.append_word(segment.options.timestamp_value);
  options.append_word(segment.options.timestamp_echo);
  if (segment.is_syn()) options.append_word(kWindowScaleWord | segment.options.window_scale);
  return options;
}

// Over virtual links, a checksum that the sender left to offload arrives as the sum of the pseudo-header.
bool has_acceptable_checksums(PacketView packet, const Segment& segment) {
  const uint32_t tcp_size = segment.payload_offset - segment.tcp_offset + segment.payload_size;
  const auto partial_sum = static_cast<uint16_t>(~finish_checksum(sum_pseudo_header(segment.flow, tcp_size)));
  return has_valid_checksums(packet.data, segment) ||
         load_raw<uint16_t>(packet.data + segment.tcp_offset + 16) == partial_sum;
}

}  // namespace

Segment make_probe_syn(const SipKey& key, uint32_t stamp, ProbeKind kind, const Flow& flow) {
  Segment syn{
      .flow = flow, .sequence = make_probe_sequence(key, stamp, kind), .window = kProbeWindow, .flags = kSyn};
  syn.options.timestamp_value = stamp;
  syn.options.window_scale = kProbeScale;
  return syn;
}

uint32_t write_probe_segment(const Segment& segment, uint8_t* output) {
  return write_segment(segment, encode_probe_options(segment), nullptr, output);
}

void ProbeClient::apply_plan(ProbePlan plan, int64_t now_ms) {
  for (const ProbeRequest& request : plan.requests)
    queued_requests_.emplace(now_ms + request.delay_ms, request);
  plan_ = std::move(plan);
  plan_ms_ = now_ms;
  peak_rtt_ms_ *= kRttDecayPerPlan;
}

void ProbeClient::receive_packet(PacketView packet, int64_t now_ms) {
  Segment reply;
  if (parse_segment(packet, reply) != ParseStatus::kOk) return;
  auto [entry, end] = handshakes_.equal_range(reply.flow.destination_port);
  for (; entry != end; ++entry) {
    Handshake& handshake = entry->second;
    ProbeExchange& exchange = handshake.exchange;
    if (reply.flow.get_reverse() != handshake.segment.flow) continue;
    const bool acknowledges_syn =
        (reply.flags & kAck) != 0 && reply.acknowledgement == handshake.segment.sequence + 1;
    const bool is_syn_ack =
        acknowledges_syn && (reply.flags & kSyn) != 0 && exchange.reply == ProbeReply::kNone;
    if (is_syn_ack) peak_rtt_ms_ = std::max(peak_rtt_ms_, static_cast<double>(now_ms - exchange.start_ms));
    if (handshake.is_finished) continue;
    if (is_syn_ack && has_acceptable_checksums(packet, reply)) {
      exchange.reply = ProbeReply::kSynAck;
      exchange.deadline_ms = now_ms + get_timeout_ms();
      handshake.syn_ack_ms = now_ms;
      handshake.segment.acknowledgement = reply.sequence + 1;
      handshake.segment.options.timestamp_value += handshake.completion_offset;
      handshake.segment.options.timestamp_echo = reply.options.timestamp_value;
      send_segment(handshake, kAck, 1);
    } else if (exchange.reply == ProbeReply::kNone) {
      if (acknowledges_syn && (reply.flags & kRst) != 0) finish_handshake(handshake, ProbeReply::kRefused);
    } else if ((reply.flags & kRst) != 0) {
      if (reply.sequence == handshake.segment.acknowledgement)
        finish_handshake(handshake, ProbeReply::kReset);
    } else if (acknowledges_syn && (reply.flags & kSyn) == 0) {
      if (exchange.request.purpose >= ProbePurpose::kTarget) exchange.deadline_ms = now_ms + 1;
      finish_handshake(handshake, ProbeReply::kConfirmed);
    }
  }
}

void ProbeClient::run_timers(int64_t now_ms) {
  for (auto entry = handshakes_.begin(); entry != handshakes_.end();) {
    Handshake& handshake = entry->second;
    if (!handshake.is_finished) advance_handshake(handshake, now_ms);
    const bool may_get_late_reply = handshake.exchange.reply == ProbeReply::kNone &&
                                    handshake.exchange.request.kind == ProbeKind::kPath &&
                                    now_ms < handshake.exchange.start_ms + kMaxProbeTimeoutMs / 2;
    entry = handshake.is_finished && !may_get_late_reply ? handshakes_.erase(entry) : std::next(entry);
  }
  while (!queued_requests_.empty() && queued_requests_.begin()->first <= now_ms)
    start_handshake(queued_requests_.extract(queued_requests_.begin()).mapped(), now_ms);
  start_samples(now_ms);
}

void ProbeClient::reset_handshakes() {
  for (auto& [port, handshake] : handshakes_) {
    if (!handshake.is_finished) finish_handshake(handshake, handshake.exchange.reply);
  }
}

void ProbeClient::start_samples(int64_t now_ms) {
  const int64_t elapsed_ms = std::min(now_ms - std::exchange(sampled_until_ms_, now_ms), kMaxSampleBurstMs);
  if (plan_.services.empty() || now_ms - plan_ms_ > kPlanLifetimeMs) return;
  due_sample_count_ += plan_.sample_rate * static_cast<double>(elapsed_ms) / 1000;
  while (due_sample_count_ >= 1) {
    --due_sample_count_;
    const Flow flow = draw_flow(sample_count_);
    const bool is_server_path = sample_count_++ / plan_.services.size() % kServerPathInterval == 0;
    start_handshake({.kind = is_server_path ? ProbeKind::kServerPath : ProbeKind::kPath, .flow = flow},
                    now_ms);
  }
}

Flow ProbeClient::draw_flow(uint64_t index) {
  const Endpoint& service = plan_.services[index % plan_.services.size()];
  return {{},
          service.address,
          static_cast<uint16_t>(kFirstProbePort + random_() % kProbePortCount),
          service.port};
}

void ProbeClient::start_handshake(ProbeRequest request, int64_t now_ms) {
  // Two handshakes on one tuple would disturb each other at the server. A repeat only tests the path.
  const auto [first, end] = handshakes_.equal_range(request.flow.source_port);
  const bool is_port_busy =
      std::any_of(first, end, [](const auto& entry) { return !entry.second.is_finished; });
  if (is_port_busy && request.purpose >= ProbePurpose::kTarget)
    queued_requests_.emplace(now_ms + kKeepaliveDelayMs, request);
  if ((is_port_busy && request.purpose != ProbePurpose::kRepeat) || !network_.open_flow(request.flow)) return;
  send_segment(handshakes_.emplace(request.flow.source_port, make_handshake(request, now_ms))->second, kSyn,
               0);
}

ProbeClient::Handshake ProbeClient::make_handshake(const ProbeRequest& request, int64_t now_ms) {
  const uint32_t stamp = draw_stamp(now_ms);
  Handshake handshake{
      .exchange = {request, ProbeRecord::make_id(stamp, request.kind), now_ms, now_ms + get_timeout_ms()},
      .segment = make_probe_syn(plan_.key, stamp, request.kind, request.flow)};
  if (request.bypasses_filters) handshake.segment.traffic_class = kControlDscp << 2;
  handshake.completion_offset = make_completion_offset(plan_.key, handshake.segment.sequence);
  return handshake;
}

void ProbeClient::advance_handshake(Handshake& handshake, int64_t now_ms) {
  ProbeExchange& exchange = handshake.exchange;
  // The segment may have left long after the time that the previous call was given.
  if (std::exchange(handshake.has_just_sent, false))
    exchange.deadline_ms = std::max(exchange.deadline_ms, now_ms + get_timeout_ms() / 2);
  // The other kinds need one only for a server that cannot report them, and so opens the connection.
  const int max_keepalive_count = opens_connection(exchange.request.kind) ? kMaxKeepaliveCount : 1;
  if (exchange.reply != ProbeReply::kSynAck || handshake.keepalive_count == max_keepalive_count) {
    if (now_ms >= exchange.deadline_ms) finish_handshake(handshake, exchange.reply);
    return;
  }
  if (now_ms < handshake.syn_ack_ms + kKeepaliveDelayMs + handshake.keepalive_count * get_timeout_ms() / 5)
    return;
  ++handshake.keepalive_count;
  handshake.has_just_sent = true;
  send_segment(handshake, kAck, 0);
}

void ProbeClient::finish_handshake(Handshake& handshake, ProbeReply reply) {
  // Also without a reply, because Linux may hold a half-open connection.
  if (reply != ProbeReply::kRefused) send_segment(handshake, kRst, 1);
  network_.close_flow(handshake.segment.flow);
  handshake.exchange.reply = reply;
  handshake.is_finished = true;
  finished_exchanges_.push_back(handshake.exchange);
}

void ProbeClient::send_segment(const Handshake& handshake, uint8_t flags, uint32_t sequence_offset) {
  Segment segment = handshake.segment;
  segment.flags = flags;
  segment.sequence += sequence_offset;
  if (flags != kAck) segment.acknowledgement = 0;
  uint8_t packet[kMaxHeadersSize];
  network_.send_packet(segment, {packet, write_probe_segment(segment, packet)});
}

// Stamps increase, because a node evicts the lowest. Their random part keeps concurrent commands apart.
uint32_t ProbeClient::draw_stamp(int64_t now_ms) {
  const uint32_t stamp = make_probe_stamp(now_ms + plan_.clock_offset_ms, random_() % make_probe_stamp(4, 0));
  const bool is_behind = last_stamp_ - stamp < make_probe_stamp(1000, 0);
  return last_stamp_ = is_behind ? last_stamp_ + 1 + random_() % 32 : stamp;
}

int64_t ProbeClient::get_timeout_ms() const {
  return std::clamp(static_cast<int64_t>(2 * peak_rtt_ms_), kMinProbeTimeoutMs, kMaxProbeTimeoutMs);
}

}  // namespace syntick
