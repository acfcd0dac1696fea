#include "server/simulated_server.hpp"

#include <bit>

#include "packet/parse.hpp"
#include "packet/write.hpp"
#include "server/packet_too_big.hpp"
#include "tcp/reset.hpp"

namespace syntick::lab {
namespace {

constexpr RateLimit kChallengeAckLimit{1000, 1000};  // bounds the replies to forged segments

TcpParameters make_tcp_parameters(const Segment& completion, const Decision& decision) {
  const Handshake& handshake = decision.handshake;
  const bool has_window_scale = handshake.client_window_scale != kNoWindowScale;
  const uint8_t send_window_scale = has_window_scale ? handshake.client_window_scale : 0;
  return {.send_sequence = completion.acknowledgement,
          .receive_sequence = completion.sequence,
          .send_window = uint32_t{completion.window} << send_window_scale,
          .receive_window = handshake.server.window,
          .send_mss = handshake.client_mss,
          .receive_mss = handshake.server.get_mss(completion.flow.is_ipv4()),
          .send_window_scale = send_window_scale,
          .receive_window_scale = has_window_scale ? handshake.server.window_scale : uint8_t{0},
          .has_timestamps = handshake.has_timestamps,
          .has_ecn = handshake.has_ecn,
          .timestamp_value = decision.initial_timestamp,
          .peer_timestamp_value = completion.options.timestamp_value};
}

Tuple inspect_tuple(const TcpConnection& connection, const Segment& segment) {
  if (connection.is_in_window(segment)) return {TupleState::kMatching};
  const SequenceRange window = connection.get_send_window();
  return {connection.is_time_wait() ? TupleState::kReplaceable : TupleState::kOpen,
          {connection.get_receive_next(), window.begin - 1, window.end + (window.end - window.begin)}};
}

// True if the segment belongs to no connection and no cookie.
bool is_stray(Reason reason) {
  return reason != Reason::kExistingConnection && reason != Reason::kAccepted &&
         reason != Reason::kReplacedTimeWait && reason != Reason::kReplacedAbandoned &&
         reason != Reason::kServerFull;
}

}  // namespace

// Connects one session's TCP to its application and to the sink, for the duration of a call.
class SimulatedServer::SessionHost final : public TcpHost {
 public:
  SessionHost(SimulatedServer& server, uint32_t index, int64_t time_ms)
      : TcpHost(server.config_.tcp, server.sessions_.get_flow(index), time_ms),
        server_(server),
        session_(server.sessions_[index]) {}

  void send_segment(const Segment& segment, const uint8_t* payload) override {
    server_.send_segment(session_.peer, segment, payload);
  }

  void deliver_bytes(std::span<const uint8_t> bytes) override {
    if (!session_.has_received_data) server_.counters_.connections_with_data.add();
    session_.has_received_data = true;
    session_.application.receive_bytes(server_.config_.application, bytes, session_.connection);
  }

  void deliver_end_of_stream() override { session_.connection.close(); }
  bool allow_challenge_ack() override {
    return server_.challenge_ack_bucket_.take_tokens(kChallengeAckLimit, now_ms);
  }

 private:
  SimulatedServer& server_;
  Session& session_;
};

SimulatedServer::SimulatedServer(const ServerConfig& config, PacketSink& sink, int64_t now_ms)
    : config_(config),
      sink_(sink),
      responder_(config.services),
      replay_storage_(config.replay_path, config.replay_capacity, config.admission.deferral_handler.hash_key),
      replay_set_(replay_storage_.make_set()),
      admission_(config.admission, responder_, replay_set_),
      timers_(now_ms) {}

void SimulatedServer::update_load(int64_t monotonic_ns, const QueueState& queue) {
  shedder_.update_load(monotonic_ns, queue);
  counters_.queue_overflows.add(queue.overflow_count);
}

const BatchResult& SimulatedServer::process_batch(std::span<const PacketView> packets, const Endpoint& peer,
                                                  const LiveKeys& keys, int64_t now_ms) {
  const bool has_room = admission_.should_answer_syns(get_open_count());
  const uint32_t reply_budget =
      has_room ? shedder_.get_reply_budget(static_cast<uint32_t>(packets.size())) : 0;
  responder_.process_batch(packets, keys, reply_budget, result_);
  const uint32_t probe_count = answer_probes(packets, keys, has_room);
  counters_.packets[static_cast<size_t>(Outcome::kSynAnswered)].add(result_.reply_count);
  counters_.packets[static_cast<size_t>(Outcome::kShed)].add(result_.shed_count);
  // An answering filter passes some probes too.
  if (result_.reply_count > probe_count) admission_.get_deferral_handler().record_own_handshake(now_ms);

  // Three passes overlap the cache misses of a batch: table slots, then sessions, then the work.
  size_t segment_count = 0;
  for (const uint16_t index : std::span(result_.other_indexes, result_.other_count)) {
    const Outcome outcome = result_.outcomes[index];
    counters_.packets[static_cast<size_t>(outcome)].add();
    if (outcome == Outcome::kOtherTraffic) process_other_traffic(packets[index], now_ms);
    auto& [segment, payload, service_index] = segments_[segment_count];
    if (outcome != Outcome::kSegment || parse_segment(packets[index], segment) != ParseStatus::kOk) continue;
    if (record_probe(packets, index) == ProbeAction::kDrop) continue;
    payload = packets[index].data + segment.payload_offset;
    service_index = result_.service_indexes[index];
    sessions_.prefetch(segment.flow);
    ++segment_count;
  }
  const std::span segments(segments_.data(), segment_count);
  for (const ParsedSegment& parsed : segments)
    timers_.prefetch(sessions_.prefetch_match(parsed.segment.flow));
  for (const auto& [segment, payload, service_index] : segments) {
    const Reason reason = process_segment(segment, payload, peer, keys, now_ms);
    if (is_stray(reason)) counters_.traffic.add_count(service_index, get_traffic_kind(segment.flags));
  }
  counters_.traffic.count_batch(result_, static_cast<uint32_t>(packets.size()), true);
  return result_;
}

// Their SYNs are not shed under overload. Returns how many have a reply.
uint32_t SimulatedServer::answer_probes(std::span<const PacketView> packets, const LiveKeys& keys,
                                        bool has_room) {
  const auto packet_count = static_cast<uint32_t>(packets.size());
  uint32_t reply_count = 0;
  const auto answer_probe = [&](uint16_t index) {
    const Outcome& outcome = result_.outcomes[index];
    if (!is_syn_outcome(outcome)) return;
    if (record_probe(packets, index) == ProbeAction::kAnswer && outcome == Outcome::kShed && has_room) {
      responder_.answer_syns(packets, keys, {&index, 1}, result_);
      result_.count_outcomes(packet_count);
    }
    reply_count += outcome == Outcome::kSynAnswered;
  };
  for (uint32_t first = 0; first < packet_count; first += kMaxChunkSize) {
    visit_bits(find_bytes(result_.probe_flags + first, uint8_t{1}) & get_chunk_mask(first, packet_count),
               first, answer_probe);
  }
  return reply_count;
}

ProbeAction SimulatedServer::record_probe(std::span<const PacketView> packets, uint32_t index) {
  if (probe_log_ == nullptr || result_.probe_flags[index] == 0) return ProbeAction::kNone;
  return probe_log_->record_probe(ProbeRole::kServer, packets[index].data, packets[index].size);
}

void SimulatedServer::run_timers(const LiveKeys& keys, int64_t now_ms) {
  for (uint32_t index = 0; (index = timers_.pop_expired(now_ms)) != kNoIndex;) {
    SessionHost host(*this, index, now_ms);
    update_session(index, sessions_[index].connection.handle_timer(host));
  }
  while (const auto due =
             admission_.get_deferral_handler().get_held_completions().pop_due_segment(keys, now_ms)) {
    const Deferral& held = *due;
    const uint32_t index = sessions_.find(held.segment.flow);
    if (index != kNoIndex && sessions_[index].connection.is_in_window(held.segment)) continue;
    process_segment(held.make_bare_ack(), nullptr, std::bit_cast<Endpoint>(held.origin), keys, now_ms, true);
  }
}

int64_t SimulatedServer::get_next_deadline_ms(int64_t now_ms) const {
  return timers_.get_next_deadline_ms(
      std::max(now_ms + 1,
               admission_.get_deferral_handler().get_next_due_ms().value_or(now_ms + kMaxTimerIntervalMs)));
}

Reason SimulatedServer::process_segment(const Segment& segment, const uint8_t* payload, const Endpoint& peer,
                                        const LiveKeys& keys, int64_t now_ms, bool is_submission) {
  uint32_t index = sessions_.find(segment.flow);
  if (index == kNoIndex && directory_ != nullptr) {
    const uint32_t size = uint32_t{segment.payload_offset} + segment.payload_size;
    if (directory_->forward_segment(
            segment.flow, is_submission ? PacketView{} : PacketView{payload - segment.payload_offset, size}))
      return Reason::kExistingConnection;
  }
  const Tuple tuple = index == kNoIndex ? Tuple{} : inspect_tuple(sessions_[index].connection, segment);
  const uint32_t options_size = segment.payload_offset - segment.tcp_offset - kTcpHeaderSize;
  const uint32_t sack_start = tuple.state == TupleState::kOpen && !is_submission
                                  ? find_sack_start(payload - options_size, options_size)
                                  : 0;
  const Decision decision =
      admission_.decide(segment, tuple, get_open_count(), keys, now_ms, std::bit_cast<Deferral::Origin>(peer),
                        is_submission, sack_start);
  switch (decision.action) {
    case Action::kDrop:
      return decision.reason;
    case Action::kReset:
      send_segment(peer, make_reset(segment), nullptr);
      return decision.reason;
    case Action::kChallenge:
      send_challenges(peer, *decision.challenge);
      return decision.reason;
    case Action::kResubmit:
      return process_segment(Segment(decision.challenge->get_completion()), nullptr, peer, keys, now_ms,
                             true);
    case Action::kReplace:
      count_close(sessions_[index], CloseReason::kReplaced);
      erase_session(index);
      [[fallthrough]];
    case Action::kAccept:
      if (directory_ != nullptr && !directory_->claim_session(segment.flow))
        return Reason::kExistingConnection;
      index = open_session(segment, decision, peer, now_ms);
      break;
    case Action::kDeliver:
      if (tuple.state == TupleState::kMatching) sessions_[index].peer = peer;
      break;
  }
  SessionHost host(*this, index, now_ms);
  update_session(index, sessions_[index].connection.receive_segment(host, segment, payload));
  return decision.reason;
}

void SimulatedServer::process_other_traffic(PacketView packet, int64_t now_ms) {
  const std::optional<PacketTooBig> error = parse_packet_too_big(packet);
  const uint32_t index = error ? sessions_.find(error->quoted_flow.get_reverse()) : kNoIndex;
  if (!error || index == kNoIndex) return;
  SessionHost host(*this, index, now_ms);
  const bool was_applied =
      sessions_[index].connection.handle_packet_too_big(host, error->quoted_sequence, error->mtu);
  update_session(index, {.retransmitted = was_applied});
}

uint32_t SimulatedServer::open_session(const Segment& completion, const Decision& decision,
                                       const Endpoint& peer, int64_t now_ms) {
  const uint32_t index = sessions_.insert(completion.flow);
  Session& session = sessions_[index];
  session.peer = peer;
  session.is_counted_open = true;
  session.connection.open(make_tcp_parameters(completion, decision), now_ms);
  Application::start(config_.application, session.connection);
  counters_.connections_open.add();
  admission_.record_connection(completion);
  const ServiceMatch service =
      responder_.get_services().find_service(completion.flow.destination, completion.flow.destination_port);
  counters_.traffic.add_count(service.index, TrafficKind::kHandshake);
  return index;
}

void SimulatedServer::send_challenges(const Endpoint& peer, const Challenge& challenge) {
  constexpr uint8_t kPayload = 0;
  for (uint32_t index = 0; index <= challenge.get_plain_count(); ++index) {
    Segment segment;
    challenge.make_segment(index == 0, segment);
    send_segment(peer, segment, &kPayload);
  }
}

void SimulatedServer::update_session(uint32_t index, TcpEvents events) {
  Session& session = sessions_[index];
  if (events.retransmitted) counters_.retransmissions.add();
  if (events.has_violation()) counters_.protocol_violations.add();
  if (session.connection.is_closed() || session.connection.is_time_wait()) {
    const CloseReason failure = events.was_reset ? CloseReason::kReset : CloseReason::kTimeout;
    count_close(session, events.was_reset || events.timed_out ? failure : CloseReason::kFin);
  }
  if (session.connection.is_closed()) return erase_session(index);
  timers_.schedule(index, session.connection.get_deadline_ms(config_.tcp));
}

void SimulatedServer::count_close(Session& session, CloseReason reason) {
  if (!session.is_counted_open) return;
  session.is_counted_open = false;
  counters_.connections_open.set(get_open_count() - 1);
  counters_.connections_closed[static_cast<size_t>(reason)].add();
}

std::vector<Flow> SimulatedServer::list_flows() const {
  std::vector<Flow> flows;
  sessions_.visit_indexes([&](uint32_t index) { flows.push_back(sessions_.get_flow(index)); });
  return flows;
}

void SimulatedServer::erase_session(uint32_t index) {
  if (directory_ != nullptr) directory_->release_session(sessions_.get_flow(index));
  timers_.cancel(index);
  sessions_.erase(index);
}

void SimulatedServer::send_segment(const Endpoint& peer, const Segment& segment, const uint8_t* payload) {
  uint8_t packet[kMaxHeadersSize + kMaxFleetMss];
  sink_.send_packet(peer, {packet, write_segment(segment, payload, packet)});
}

}  // namespace syntick::lab
