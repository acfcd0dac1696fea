// The life cycle of a connection: creation, timers, outcome and record.
#include "clients/client_host.hpp"

#include <algorithm>

#include "base/clock.hpp"
#include "router/ecmp.hpp"

namespace syntick::lab {
namespace {

constexpr uint32_t kBusiestSessionCount = 100;
constexpr uint32_t kTimeWaitMs = 2000;
constexpr int64_t kCloseTimeoutMs = 30'000;
// Challenge ACKs and resets for forged traffic, per worker and millisecond.
constexpr uint32_t kUnsolicitedRepliesPerMs = 16;
constexpr size_t kBotAddressBitCount = 1 << 24;
constexpr uint32_t kMaxZipfDrawCount = 256;
constexpr uint32_t kMaxUniformDrawCount = 1024;

ConnectionKind get_connection_kind(Purpose purpose) {
  constexpr std::array kKinds{ConnectionKind::kAttempt, ConnectionKind::kSession, ConnectionKind::kProbe,
                              ConnectionKind::kAuxiliary, ConnectionKind::kBot};
  return kKinds[static_cast<size_t>(purpose)];
}

ConnectionOutcome get_outcome(TcpEvents events) {
  if (events.exceeded_mss) return ConnectionOutcome::kSegmentOverMss;
  if (events.exceeded_window) return ConnectionOutcome::kSegmentOverWindow;
  if (events.was_reset) return ConnectionOutcome::kReset;
  return events.timed_out ? ConnectionOutcome::kResponseTimeout : ConnectionOutcome::kOk;
}

}  // namespace

ClientHost::ClientHost(const Population& population, Shard shard, DelayQueue& delay_queue, RecordSink& sink,
                       ClientCounters& counters, int64_t now_ns, size_t expected_connection_count,
                       size_t expected_total_count)
    : population_(population),
      plan_(population.get_plan()),
      shard_(shard),
      delay_queue_(delay_queue),
      sink_(sink),
      counters_(counters),
      tcp_config_{.time_wait_ms = kTimeWaitMs, .duplicate_answer_interval_ms = 0},
      random_(make_random(plan_, RandomStream::kClientHost, shard.index)),
      table_(expected_connection_count),
      timers_(now_ns / kNanosecondsPerMillisecond, expected_connection_count),
      ports_(population.get_address_count(), expected_total_count),
      bot_address_bits_(std::ranges::all_of(plan_.floods, &FloodPlan::is_forged) ? 0 : kBotAddressBitCount),
      expected_bytes_(UINT16_MAX),
      packet_buffer_(kMaxHeadersSize + UINT16_MAX) {
  advance_time(now_ns);
}

void ClientHost::advance_time(int64_t now_ns) {
  if (now_ns / kNanosecondsPerMillisecond != now_ms_) unsolicited_reply_tokens_ = kUnsolicitedRepliesPerMs;
  now_ns_ = now_ns;
  now_ms_ = now_ns / kNanosecondsPerMillisecond;
  now_s_ = convert_to_seconds(now_ns);
  for (size_t count = kPrefetchCount; count == kPrefetchCount;) {
    std::array<uint32_t, kPrefetchCount> indexes{};
    for (count = 0; count < kPrefetchCount && (indexes[count] = timers_.pop_expired(now_ms_)) != kNoIndex;
         ++count) {
      table_.prefetch_entry(indexes[count]);
    }
    for (const uint32_t index : std::span(indexes).first(count)) handle_timer(index);
  }
  counters_.connections_open.set(table_.get_size());
}

void ClientHost::start_run(int64_t start_ns) {
  start_s_ = convert_to_seconds(start_ns);
  for (const ConnectionRecord& record : std::exchange(records_before_start_, {})) write_record(record);
}

void ClientHost::finish_run() {
  table_.visit_indexes([&](uint32_t index) {
    if (table_[index].state != State::kAbandoned) record_connection(table_[index]);
  });
}

int64_t ClientHost::get_next_deadline_ns(int64_t limit_ns) const {
  const int64_t deadline_ms = timers_.get_next_deadline_ms(limit_ns / kNanosecondsPerMillisecond + 1);
  return std::min(deadline_ms * kNanosecondsPerMillisecond, limit_ns);
}

void ClientHost::open_session(uint32_t session_index, const SessionTuple& tuple) {
  ports_.allocate_port(tuple.address_index);  // the tuple's port, given the order of the calls
  const double rtt_quantile = session_index < kBusiestSessionCount ? 0.5 : random_.draw_fraction();
  const uint32_t index =
      add_connection(tuple.flow, {0, Purpose::kSession, session_index, tuple.address_index}, rtt_quantile);
  table_[index].record.scheduled_s = now_s_;
  start_handshake(index);
}

void ClientHost::open_connection(const ScheduledConnection& scheduled) {
  if (scheduled.purpose == Purpose::kBot) return open_bot(scheduled);
  if (scheduled.purpose == Purpose::kAttempt) counters_.attempts.add();
  if (scheduled.purpose == Purpose::kProbe) counters_.probes.add();
  const std::optional<uint32_t> address_index = find_free_address(scheduled.address_index);
  if (!address_index) return record_missing_port(scheduled);
  const Address& address = population_.get_address(*address_index);
  const Flow flow = make_flow(address, ports_.allocate_port(*address_index),
                              population_.draw_service(get_family(address), random_));
  const uint32_t index = add_connection(
      flow, {scheduled.time_s, scheduled.purpose, scheduled.index, *address_index}, random_.draw_fraction());
  Connection& connection = table_[index];
  // A replay flood that starts at t = 0 waits for this handshake.
  if (scheduled.purpose == Purpose::kReplaySource) connection.record.rtt_s = 0;
  if (has_probe_mode(connection, ProbeMode::kReuseTuple)) connection.record.kind = ConnectionKind::kAuxiliary;
  start_handshake(index);
}

void ClientHost::record_missing_port(const ScheduledConnection& scheduled) {
  if (scheduled.purpose == Purpose::kAttempt) counters_.attempts_failed.add();
  write_record({.scheduled_s = start_s_ + scheduled.time_s,
                .end_s = now_s_,
                .index = scheduled.index,
                .address_index = scheduled.address_index,
                .kind = get_connection_kind(scheduled.purpose),
                .outcome = ConnectionOutcome::kNoFreePort});
}

// `address_index` if it has a free port, or else another address of its family in this shard.
std::optional<uint32_t> ClientHost::find_free_address(uint32_t address_index) {
  if (ports_.has_free_port(address_index)) return address_index;
  const Family family = get_family(population_.get_address(address_index));
  for (uint32_t count = 0; count < kMaxZipfDrawCount + kMaxUniformDrawCount; ++count) {
    const uint32_t index = count < kMaxZipfDrawCount ? population_.draw_address_index(family, random_)
                                                     : random_.draw_below(population_.get_address_count());
    const Address& address = population_.get_address(index);
    if (get_family(address) == family && shard_.owns_address(address) && ports_.has_free_port(index))
      return index;
  }
  return std::nullopt;
}

uint32_t ClientHost::add_connection(const Flow& flow, const ScheduledConnection& scheduled,
                                    double rtt_quantile) {
  const uint32_t index = table_.insert(flow.get_reverse());
  Connection& connection = table_[index];
  const SynFields syn = population_.draw_syn_fields(flow, random_);
  connection.purpose = scheduled.purpose;
  connection.hop_count = syn.hop_count;
  connection.initial_sequence = syn.sequence;
  connection.initial_timestamp = syn.timestamp;
  connection.record = {.scheduled_s = start_s_ + scheduled.time_s,
                       .flow = flow,
                       .index = scheduled.index,
                       .address_index = scheduled.address_index,
                       .rtt_s = static_cast<float>(population_.get_rtt_ms(rtt_quantile) / 1000),
                       .mss = syn.mss,
                       .kind = get_connection_kind(scheduled.purpose),
                       .stack = syn.stack};
  return index;
}

void ClientHost::handle_timer(uint32_t index) {
  Connection& connection = table_[index];
  if (now_ms_ >= connection.state_deadline_ms) return handle_state_deadline(index);
  if (!connection.pending_requests.is_empty() &&
      now_ms_ >= requests_.get_front(connection.pending_requests).deadline_ms) {
    connection.record.outcome = ConnectionOutcome::kResponseTimeout;
    return end_connection(index);
  }
  TcpAdapter adapter(*this, index);
  update_connection(index, connection.tcp.handle_timer(adapter));
}

void ClientHost::handle_state_deadline(uint32_t index) {
  Connection& connection = table_[index];
  connection.state_deadline_ms = kNoDeadline;
  switch (connection.state) {
    case State::kSynSent:
      send_syn(connection);
      return update_connection(index);
    case State::kHoldingCompletion:
      return send_completion(index);
    case State::kEstablished: {
      if (connection.purpose == Purpose::kBot) return reset_bot(index);
      if (connection.record.kind == ConnectionKind::kAuxiliary && connection.purpose == Purpose::kProbe) {
        return end_connection(index);
      }
      connection.state = State::kClosing;
      connection.state_deadline_ms = now_ms_ + kCloseTimeoutMs;
      TcpAdapter adapter(*this, index);
      connection.tcp.close();
      connection.tcp.flush(adapter);
      return update_connection(index);
    }
    case State::kClosing:
      return end_connection(index);
    case State::kAbandoned:
      --connecting_count_;
      return start_handshake(index);
  }
}

// Follows every change to a connection: ends it, or arms its timer.
void ClientHost::update_connection(uint32_t index, TcpEvents events) {
  Connection& connection = table_[index];
  ConnectionRecord& record = connection.record;
  if (events.failed_paws && record.paws_drop_count != UINT8_MAX) ++record.paws_drop_count;
  if (events.lacked_timestamps) counters_.invalid_packets.add();
  const bool is_closed = events.was_reset || events.timed_out;
  // A server may have forgotten a connection by the time that its FIN is retransmitted.
  if (record.outcome == ConnectionOutcome::kOk && !(is_closed && connection.state == State::kClosing)) {
    record.outcome = get_outcome(events);
  }
  if (record.outcome != ConnectionOutcome::kOk ||
      (connection.state == State::kClosing && connection.tcp.is_closed())) {
    return end_connection(index);
  }
  int64_t deadline_ms = std::min(connection.state_deadline_ms, connection.tcp.get_deadline_ms(tcp_config_));
  if (!connection.pending_requests.is_empty()) {
    deadline_ms = std::min(deadline_ms, requests_.get_front(connection.pending_requests).deadline_ms);
  }
  if (deadline_ms == kNoDeadline) return timers_.cancel(index);
  timers_.schedule(index, deadline_ms);
}

// Sends nothing: like a real client that gave up, it leaves the server to time out.
void ClientHost::end_connection(uint32_t index) {
  Connection& connection = table_[index];
  const ConnectionRecord record = connection.record;
  if (connection.state == State::kSynSent) --connecting_count_;
  if (record.outcome != ConnectionOutcome::kOk) count_failure(connection);
  record_connection(connection);
  timers_.cancel(index);
  if (record.kind == ConnectionKind::kAuxiliary && connection.purpose == Purpose::kProbe) {
    return abandon_connection(index);
  }
  if (record.kind != ConnectionKind::kBot) ports_.release_port(record.address_index, record.flow.source_port);
  table_.erase(index);
}

// Keeps the tuple of a reuse_tuple probe, silently, until the probe reconnects.
void ClientHost::abandon_connection(uint32_t index) {
  Connection& connection = table_[index];
  const ConnectionRecord old_record = connection.record;
  const double delay_s = get_probe(connection)->delay_s;
  connection.state = State::kAbandoned;
  connection.state_deadline_ms = now_ms_ + std::llround(delay_s * 1000);
  connection.initial_sequence = static_cast<uint32_t>(random_.draw_bits());
  connection.initial_timestamp = static_cast<uint32_t>(random_.draw_bits());
  connection.response_offset = 0;
  connection.tcp = {};
  connection.record = {.scheduled_s = now_s_ + delay_s,
                       .flow = old_record.flow,
                       .index = old_record.index,
                       .address_index = old_record.address_index,
                       .rtt_s = old_record.rtt_s,
                       .mss = old_record.mss,
                       .kind = ConnectionKind::kProbe,
                       .stack = old_record.stack};
  ++connecting_count_;
  timers_.schedule(index, connection.state_deadline_ms);
}

void ClientHost::count_failure(const Connection& connection) {
  const ConnectionRecord& record = connection.record;
  if (record.kind == ConnectionKind::kBot) return;
  const bool had_response = !std::isnan(record.response_s);
  if (record.kind == ConnectionKind::kAttempt && !had_response) counters_.attempts_failed.add();
  if (record.kind == ConnectionKind::kSession) {
    counters_.sessions_failed.add();
    if (had_response) decrement_gauge(counters_.sessions_open);
  }
  const ProbePlan* probe = get_probe(connection);
  if (std::isnan(record.completion_s) || (probe != nullptr && probe->expected != ProbeExpectation::kAccept))
    return;
  const bool is_half_accepted = !had_response && record.outcome <= ConnectionOutcome::kResponseTimeout;
  (is_half_accepted ? counters_.half_accepted : counters_.broken_connections).add();
}

void ClientHost::record_connection(Connection& connection) {
  while (!connection.pending_requests.is_empty()) finish_request(connection, false);
  ConnectionRecord& record = connection.record;
  if (std::isnan(record.response_s)) record.is_impaired = !std::isnan(connection.last_impairment_s);
  record.end_s = now_s_;
  record.tuple_hash = hash_tuple(record.flow);
  write_record(record);
}

void ClientHost::write_record(ConnectionRecord record) {
  if (std::isnan(start_s_)) return records_before_start_.push_back(record);
  for (double* time_s : {&record.scheduled_s, &record.first_syn_s, &record.syn_ack_s, &record.completion_s,
                         &record.acknowledged_s, &record.response_s, &record.end_s}) {
    *time_s -= start_s_;
  }
  sink_.write_connection(record);
}

const ProbePlan* ClientHost::get_probe(const Connection& connection) const {
  return connection.purpose == Purpose::kProbe ? &plan_.probes[connection.record.index] : nullptr;
}

bool ClientHost::has_probe_mode(const Connection& connection, ProbeMode mode) const {
  return connection.purpose == Purpose::kProbe && get_probe(connection)->mode == mode;
}

}  // namespace syntick::lab
