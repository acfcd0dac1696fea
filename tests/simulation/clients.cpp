#include "simulation/clients.hpp"

#include <algorithm>

#include "packet/write.hpp"

namespace syntick::simulation {
namespace {

constexpr int64_t kMeanArrivalIntervalMs = 20;
constexpr int64_t kResponseDeadlineMs = 3000;
constexpr double kTupleReuseProbability = 0.05;
constexpr double kAbandonProbability = 0.01;
constexpr lab::TcpConfig kTcpConfig{.duplicate_answer_interval_ms = 0};

uint8_t get_stream_byte(const Segment& syn, uint32_t offset) {
  return static_cast<uint8_t>((syn.sequence + offset) * lab::kGoldenRatio >> 56);
}

lab::TcpParameters make_tcp_parameters(const Segment& syn, const Segment& syn_ack, int64_t elapsed_ms) {
  const TcpOptions& options = syn_ack.options;
  const uint16_t own_mss = syn.options.has_mss ? syn.options.mss : get_min_mss(syn.flow.is_ipv4());
  return {.send_sequence = syn.sequence + 1,
          .receive_sequence = syn_ack.sequence + 1,
          .send_window = syn_ack.window,
          .receive_window = syn.window,
          .send_mss = std::min(options.mss, own_mss),
          .receive_mss = own_mss,
          .send_window_scale = options.has_window_scale ? options.window_scale : uint8_t{0},
          .receive_window_scale = options.has_window_scale ? syn.options.window_scale : uint8_t{0},
          .has_timestamps = options.has_timestamps,
          .has_ecn = (syn_ack.flags & kEce) != 0,
          .timestamp_value = syn.options.timestamp_value + static_cast<uint32_t>(elapsed_ms),
          .peer_timestamp_value = options.timestamp_value};
}

}  // namespace

class Clients::Host final : public lab::TcpHost {
 public:
  Host(Clients& clients, Session& session)
      : TcpHost(kTcpConfig, incoming_flow_, clients.context_.get_time_ms()),
        incoming_flow_(session.syn.flow.get_reverse()),
        clients_(clients),
        session_(session) {}

  void send_segment(const Segment& segment, const uint8_t* payload) override {
    clients_.fleet_.send_to_service(Packet(segment, payload));
  }
  void send_selective_ack(const Segment& segment, lab::SequenceRange received_range) override {
    EncodedOptions options = encode_options(segment.options);
    if (session_.syn.options.sack_permitted)
      options.append_sack_block(received_range.begin, received_range.end);
    uint8_t bytes[kMaxHeadersSize];
    clients_.fleet_.send_to_service(
        Packet(PacketView{bytes, write_segment(segment, options, nullptr, bytes)}));
  }
  void deliver_bytes(std::span<const uint8_t> bytes) override { clients_.verify_bytes(session_, bytes); }

 private:
  Flow incoming_flow_;
  Clients& clients_;
  Session& session_;
};

Clients::Clients(Context& context, Fleet& fleet, const FaultInjector& faults)
    : context_(context), fleet_(fleet), faults_(faults) {
  fleet.on_client_packet = [this](const Packet& packet) { receive_packet(packet); };
  context.schedule_randomly(kMeanArrivalIntervalMs, [this] { start_session(context_.draw_syn(), false); });
}

void Clients::check_success_rate() {
  context_.report.event_counts["timed attempts"] = attempt_count_;
  context_.report.event_counts["late attempts"] = late_attempt_count_;
  if (100 * late_attempt_count_ <= attempt_count_) return;
  context_.record_violation(Promise::kP4,
                            fmt::format("{} of {} attempts had no response within {} ms", late_attempt_count_,
                                        attempt_count_, kResponseDeadlineMs));
}

void Clients::start_session(const Segment& syn, bool is_tuple_reused) {
  Session& session =
      sessions_[compute_flow_hash(syn.flow)] = {.syn = syn,
                                                .server = &fleet_.router.select_server(syn.flow),
                                                .start_time_ms = context_.get_time_ms(),
                                                .is_tuple_reused = is_tuple_reused,
                                                .remaining_request_count = context_.draw_between(1, 6)};
  send_syn(session);
  for (const int64_t delay_ms : {1000, 3000, 7000}) schedule_handler(session, delay_ms, &Clients::send_syn);
  schedule_handler(session, kResponseDeadlineMs, &Clients::check_response_time);
  schedule_handler(session, kSessionTimeoutMs, &Clients::handle_session_timeout);
}

void Clients::schedule_handler(const Session& session, int64_t delay_ms, SessionHandler handler) {
  context_.schedule_after(
      delay_ms, [this, handler, key = compute_flow_hash(session.syn.flow), sequence = session.syn.sequence] {
        const auto entry = sessions_.find(key);
        if (entry != sessions_.end() && entry->second.syn.sequence == sequence)
          (this->*handler)(entry->second);
      });
}

void Clients::send_syn(Session& session) {
  if (!session.is_connected) fleet_.send_to_service(Packet(session.syn));
}

void Clients::receive_packet(const Packet& packet) {
  const Segment segment = packet.parse();
  const auto entry = sessions_.find(compute_flow_hash(segment.flow.get_reverse()));
  if (entry == sessions_.end()) return;
  Session& session = entry->second;
  if (session.is_connected) {
    Host host(*this, session);
    update_session(session, session.connection.receive_segment(host, segment, packet.get_payload(segment)));
  } else if ((segment.flags & kSyn) != 0 && segment.acknowledgement == session.syn.sequence + 1) {
    connect_session(session, segment);
  }
}

void Clients::connect_session(Session& session, const Segment& syn_ack) {
  const int64_t now_ms = context_.get_time_ms();
  session.is_connected = true;
  session.connection.open(make_tcp_parameters(session.syn, syn_ack, now_ms - session.start_time_ms), now_ms);
  Host host(*this, session);
  session.connection.send_ack(host);
  send_request(session);
}

void Clients::send_request(Session& session) {
  if (session.received_size != 0 && context_.random.draw_bernoulli(kAbandonProbability)) {
    context_.count_event("sessions abandoned");
    return end_session(session);
  }
  if (session.remaining_request_count-- == 0) {
    session.connection.close();
  } else {
    // Segments of one to three bytes would expose a cookie that tolerates a shifted sequence number.
    constexpr int64_t kMaxSizes[] = {3, 300, 6000};
    const int64_t max_size = kMaxSizes[context_.random.draw_below(std::size(kMaxSizes))];
    std::vector<uint8_t> bytes(context_.draw_between(1, max_size));
    for (uint8_t& byte : bytes) byte = get_stream_byte(session.syn, session.sent_size++);
    session.connection.write(bytes);
    schedule_handler(session, context_.draw_with_bounds(0, 4000), &Clients::send_request);
  }
  Host host(*this, session);
  session.connection.flush(host);
  update_session(session, {});
}

void Clients::handle_timer(Session& session) {
  if (context_.get_time_ms() < session.timer_deadline_ms) return;
  session.timer_deadline_ms = lab::kNoDeadline;
  Host host(*this, session);
  update_session(session, session.connection.handle_timer(host));
}

void Clients::update_session(Session& session, lab::TcpEvents events) {
  const lab::TcpConnection& connection = session.connection;
  if (events.has_violation()) context_.record_violation(Promise::kP2, "a server ignored a negotiated option");
  // A reset that answers a delayed duplicate may overtake the FIN, but only after the server has finished.
  const bool is_complete = session.remaining_request_count < 0 && session.received_size == session.sent_size;
  if (connection.is_closed() || connection.is_time_wait()) {
    if (is_complete) {
      context_.count_event(session.is_tuple_reused ? "sessions completed on a reused tuple"
                                                   : "sessions completed");
    } else {
      record_failure(session, events.was_reset   ? "was reset"
                              : events.timed_out ? "timed out"
                                                 : "was truncated");
    }
    return end_session(session);
  }
  const int64_t deadline_ms = connection.get_deadline_ms(kTcpConfig);
  if (deadline_ms >= session.timer_deadline_ms) return;
  session.timer_deadline_ms = deadline_ms;
  schedule_handler(session, deadline_ms - context_.get_time_ms(), &Clients::handle_timer);
}

void Clients::verify_bytes(Session& session, std::span<const uint8_t> bytes) {
  const bool is_in_time = context_.get_time_ms() - session.start_time_ms < kResponseDeadlineMs;
  if (session.received_size == 0 && is_in_time) ++attempt_count_;
  if (session.received_size == 0 &&
      fleet_.router.get_move_time_ms(session.syn.flow) >= session.start_time_ms) {
    session.server = &fleet_.router.select_server(session.syn.flow);
  }
  for (const uint8_t byte : bytes) {
    const uint32_t offset = session.received_size++;
    if (offset < session.sent_size && byte == get_stream_byte(session.syn, offset)) continue;
    context_.record_violation(
        Promise::kP2, fmt::format("{} sent a wrong byte at offset {}", session.server->get_name(), offset));
  }
}

// An overloaded node refuses SYNs, and replacing an abandoned connection takes over a second without SACK.
void Clients::check_response_time(Session& session) {
  if (session.received_size != 0 || session.is_tuple_reused || !is_handshake_protected(session) ||
      faults_.has_overload_since(session.start_time_ms)) {
    return;
  }
  ++attempt_count_;
  ++late_attempt_count_;
}

void Clients::handle_session_timeout(Session& session) {
  if (session.is_connected) record_failure(session, "stalled");
  end_session(session);
}

void Clients::record_failure(const Session& session, std::string_view description) {
  const Node& server = *session.server;
  const bool has_response = session.received_size != 0;
  const bool has_server_crashed = !server.is_running() || server.get_start_time_ms() > session.start_time_ms;
  if (has_response ? has_server_crashed : !is_handshake_protected(session)) {
    return context_.count_event("sessions lost outside the promises");
  }
  const bool has_route_moved = fleet_.router.get_move_time_ms(session.syn.flow) >= session.start_time_ms;
  const Promise session_promise = has_route_moved ? Promise::kP7 : Promise::kP2;
  context_.record_violation(
      has_response ? session_promise : Promise::kP4,
      fmt::format("a session from {} ms on {} {} after {} of {} bytes{}", session.start_time_ms,
                  server.get_name(), description, session.received_size, session.sent_size,
                  session.is_tuple_reused ? ", on a reused tuple" : ""));
}

void Clients::end_session(Session& session) {
  const Flow flow = session.syn.flow;
  const bool is_abandoned = !session.connection.is_closed() && !session.connection.is_time_wait();
  sessions_.erase(compute_flow_hash(flow));
  if (!context_.is_active() || (!is_abandoned && !context_.random.draw_bernoulli(kTupleReuseProbability)))
    return;
  Segment syn = context_.draw_syn();
  while (syn.flow.is_ipv4() != flow.is_ipv4()) syn = context_.draw_syn();
  syn.flow = flow;
  start_session(syn, true);
}

bool Clients::is_handshake_protected(const Session& session) const {
  return session.server->is_healthy_since(session.start_time_ms) &&
         !fleet_.has_emergency_since(session.start_time_ms) &&
         !fleet_.has_failed_handshake(session.syn.flow) &&
         fleet_.router.get_move_time_ms(session.syn.flow) < session.start_time_ms;
}

}  // namespace syntick::simulation
