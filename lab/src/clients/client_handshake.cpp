// The client's side of the handshake, with the variations of the probe modes.
#include <numeric>

#include "clients/client_host.hpp"
#include "tcp/reset.hpp"

namespace syntick::lab {
namespace {

// From each SYN to the next: retransmissions at 1, 3 and 7 s, and the timeout at 10 s.
constexpr std::array<int64_t, 4> kSynIntervalsMs{1000, 2000, 4000, 3000};
constexpr uint8_t kMaxWindowScale = 14;
constexpr uint16_t kDefaultIpv4Mss = 536;
constexpr uint16_t kDefaultIpv6Mss = 1220;
// Leaves room for payload beside the timestamp option.
constexpr uint16_t kMinSendMss = 16;

}  // namespace

void ClientHost::start_handshake(uint32_t index) {
  Connection& connection = table_[index];
  connection.state = State::kSynSent;
  connection.route =
      has_probe_mode(connection, ProbeMode::kOldSecret) ? Route::kToOldSecretFilter : Route::kToRouter;
  connection.record.first_syn_s = now_s_;
  ++connecting_count_;
  send_syn(connection);
  update_connection(index);
}

SynFields ClientHost::get_syn_fields(const Connection& connection) const {
  const ConnectionRecord& record = connection.record;
  const auto elapsed_ms = static_cast<uint32_t>((now_s_ - record.first_syn_s) * 1000);
  return {record.flow,  connection.initial_sequence, connection.initial_timestamp + elapsed_ms, record.mss,
          record.stack, connection.hop_count};
}

void ClientHost::send_syn(Connection& connection) {
  ConnectionRecord& record = connection.record;
  // A bot sends one SYN, and waits for as long as a player does after its last.
  const bool is_bot = connection.purpose == Purpose::kBot;
  if (record.syn_count == (is_bot ? 1 : kSynIntervalsMs.size())) {
    record.outcome = ConnectionOutcome::kConnectTimeout;
    return;
  }
  connection.state_deadline_ms =
      now_ms_ + (is_bot ? kSynIntervalsMs.back() : kSynIntervalsMs[record.syn_count]);
  ++record.syn_count;
  const uint32_t size = write_syn(get_syn_fields(connection), packet_buffer_.data());
  delay_packet(connection, connection.route, {packet_buffer_.data(), size});
}

// RFC 9293 section 3.10.7.3.
void ClientHost::receive_in_syn_sent(uint32_t index, const Segment& segment) {
  Connection& connection = table_[index];
  if ((segment.flags & kAck) == 0) return;
  const bool is_reset = (segment.flags & kRst) != 0;
  if (segment.acknowledgement != connection.initial_sequence + 1) {
    // It answers a forged SYN on this tuple, or belongs to an older connection.
    if ((segment.flags & kSyn) != 0 && !take_unsolicited_reply_token()) return;
    if (!is_reset) send_segment(connection, make_reset(segment), nullptr);
  } else if (is_reset) {
    connection.record.outcome = ConnectionOutcome::kReset;
    end_connection(index);
  } else if (is_valid_syn_ack(connection, segment)) {
    accept_syn_ack(index, segment);
  } else {
    counters_.invalid_packets.add();
  }
}

// A SYN-ACK may only accept what the SYN offered, and must echo the timestamp of one of the SYNs.
bool ClientHost::is_valid_syn_ack(const Connection& connection, const Segment& syn_ack) const {
  const Segment syn = make_syn_segment(get_syn_fields(connection));
  const TcpOptions& options = syn_ack.options;
  const bool has_valid_echo =
      syn.options.has_timestamps && options.timestamp_echo - connection.initial_timestamp <=
                                        syn.options.timestamp_value - connection.initial_timestamp;
  return (syn_ack.flags & ~(syn.flags & kEce)) == (kSyn | kAck) &&
         (!options.has_timestamps || has_valid_echo) &&
         (!options.has_window_scale || syn.options.has_window_scale) &&
         (!options.sack_permitted || syn.options.sack_permitted);
}

void ClientHost::accept_syn_ack(uint32_t index, const Segment& syn_ack) {
  if (has_probe_mode(table_[index], ProbeMode::kWrongTuple)) {
    const std::optional<uint32_t> address_index = find_free_address(table_[index].record.address_index);
    if (!address_index) {
      table_[index].record.outcome = ConnectionOutcome::kNoFreePort;
      return end_connection(index);
    }
    index = move_to_other_port(index, *address_index);
  }
  Connection& connection = table_[index];
  ConnectionRecord& record = connection.record;
  const Segment syn = make_syn_segment(get_syn_fields(connection));
  const TcpOptions& options = syn_ack.options;
  const uint16_t default_mss = record.flow.is_ipv4() ? kDefaultIpv4Mss : kDefaultIpv6Mss;
  connection.tcp.open(
      {.send_sequence = syn_ack.acknowledgement,
       .receive_sequence = syn_ack.sequence + 1,
       .send_window = syn_ack.window,
       .receive_window = syn.window,
       .send_mss = std::max(std::min(options.has_mss ? options.mss : default_mss, record.mss), kMinSendMss),
       .receive_mss = record.mss,
       .send_window_scale = std::min(options.window_scale, kMaxWindowScale),
       .receive_window_scale = options.has_window_scale ? syn.options.window_scale : uint8_t{0},
       .ttl = syn.ttl,
       .has_timestamps = options.has_timestamps,
       .has_ecn = (syn_ack.flags & kEce) != 0,
       .timestamp_value = syn.options.timestamp_value,
       .peer_timestamp_value = options.timestamp_value,
       .rtt_ms = static_cast<uint16_t>(record.rtt_s * 1000 + 1)},
      now_ms_);
  connection.has_sack = options.sack_permitted;
  record.syn_ack_s = now_s_;
  connection.state = State::kHoldingCompletion;
  connection.route =
      has_probe_mode(connection, ProbeMode::kOtherServer) ? Route::kToOtherServerRouter : Route::kToRouter;
  counters_.handshakes_in_flight.add();

  // The SYN-ACK and the completion spend one RTT of a probe's delay on the path.
  const ProbePlan* probe = get_probe(connection);
  const bool is_held =
      probe != nullptr && probe->mode != ProbeMode::kReuseTuple && probe->delay_s > record.rtt_s;
  if (!is_held) return send_completion(index);
  connection.state_deadline_ms = std::llround((now_s_ + probe->delay_s - record.rtt_s) * 1000);
  update_connection(index);
}

// `address_index` is the connection's own unless that has no free port. Returns the connection's new index.
uint32_t ClientHost::move_to_other_port(uint32_t index, uint32_t address_index) {
  Connection connection = std::move(table_[index]);
  timers_.cancel(index);
  table_.erase(index);
  ConnectionRecord& record = connection.record;
  const uint16_t port = ports_.allocate_port(address_index);
  ports_.release_port(record.address_index, record.flow.source_port);
  record.address_index = address_index;
  record.flow.source = population_.get_address(address_index);
  record.flow.source_port = port;
  const uint32_t new_index = table_.insert(record.flow.get_reverse());
  table_[new_index] = std::move(connection);
  return new_index;
}

// Sends the final ACK and the first request.
void ClientHost::send_completion(uint32_t index) {
  Connection& connection = table_[index];
  connection.state = State::kEstablished;
  connection.state_deadline_ms = kNoDeadline;
  connection.record.completion_s = now_s_;
  --connecting_count_;
  decrement_gauge(counters_.handshakes_in_flight);
  if (connection.purpose == Purpose::kBot) return complete_bot_handshake(index);

  const bool is_session = connection.purpose == Purpose::kSession;
  const std::span<const uint32_t> write_sizes =
      is_session ? std::span(&plan_.sessions.message_bytes, 1) : std::span(plan_.clients.request_segments);
  std::span<const uint8_t> request = create_request(
      connection, std::reduce(write_sizes.begin(), write_sizes.end()),
      is_session ? plan_.sessions.message_bytes : plan_.clients.response_bytes, {.is_first = true});

  TcpAdapter adapter(*this, index);
  adapter.drops_segments = has_probe_mode(connection, ProbeMode::kDropFirstSegment);
  connection.tcp.send_ack(adapter);
  for (size_t write_index = 0; write_index < write_sizes.size(); ++write_index) {
    const size_t size = write_index + 1 == write_sizes.size() ? request.size() : write_sizes[write_index];
    connection.tcp.write(request.first(size));
    connection.tcp.flush(adapter);
    request = request.subspan(size);
    adapter.drops_segments = false;
  }
  update_connection(index);
}

}  // namespace syntick::lab
