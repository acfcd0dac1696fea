// Requests, and the verification of every response byte.
#include <cstring>

#include "clients/client_host.hpp"

namespace syntick::lab {
namespace {

constexpr double kSuccessDeadlineS = 3;
constexpr double kImpairmentHorizonS = 3;
constexpr int64_t kResponseTimeoutMs = 30'000;
// Silence is a valid rejection, and need not delay the end of the run for long.
constexpr int64_t kRejectionTimeoutMs = 5000;

}  // namespace

void ClientHost::send_session_requests(std::span<const SessionRequest> requests) {
  counters_.requests.add(requests.size());
  handle_with_prefetch(
      requests, [](const SessionRequest& request) { return request.flow.get_reverse(); },
      [this](const SessionRequest& request) { send_session_request(request); });
}

void ClientHost::send_session_request(const SessionRequest& request) {
  const RequestRecord& record = request.record;
  const uint32_t index = table_.find(request.flow.get_reverse());
  if (index == kNoIndex || table_[index].purpose != Purpose::kSession) return sink_.write_request(record);

  Connection& connection = table_[index];
  const uint32_t size = plan_.sessions.message_bytes;
  connection.tcp.write(create_request(connection, size, size, {.record = record}));
  TcpAdapter adapter(*this, index);
  connection.tcp.flush(adapter);
  update_connection(index);
}

// Queues `request` as pending. Returns its bytes, which are valid until the next call.
std::span<const uint8_t> ClientHost::create_request(Connection& connection, uint32_t request_size,
                                                    uint32_t response_size, PendingRequest request) {
  request_buffer_.resize(std::max(request_size, kGameHeaderSize));
  write_game_request(random_.draw_bits(), response_size, request_buffer_);
  const ProbePlan* probe = get_probe(connection);
  const bool expects_rejection = probe != nullptr && probe->expected == ProbeExpectation::kReject;
  request.response = {digest_request_bytes(0, request_buffer_), response_size};
  request.deadline_ms = now_ms_ + (expects_rejection ? kRejectionTimeoutMs : kResponseTimeoutMs);
  requests_.push_back(connection.pending_requests, request);
  ++pending_request_count_;
  return request_buffer_;
}

void ClientHost::verify_response_bytes(Connection& connection, std::span<const uint8_t> bytes) {
  while (!bytes.empty() && !connection.pending_requests.is_empty() &&
         connection.record.outcome == ConnectionOutcome::kOk) {
    const GameResponse response = requests_.get_front(connection.pending_requests).response;
    const size_t size = std::min<size_t>(bytes.size(), response.size - connection.response_offset);
    write_stream_bytes(response.digest, connection.response_offset, std::span(expected_bytes_).first(size));
    if (std::memcmp(bytes.data(), expected_bytes_.data(), size) != 0) break;
    bytes = bytes.subspan(size);
    connection.response_offset += static_cast<uint32_t>(size);
    if (connection.response_offset == response.size) finish_request(connection, true);
  }
  if (!bytes.empty()) connection.record.outcome = ConnectionOutcome::kWrongByte;
}

void ClientHost::finish_request(Connection& connection, bool is_answered) {
  PendingRequest request = requests_.pop_front(connection.pending_requests);
  --pending_request_count_;
  connection.response_offset = 0;
  if (request.is_first) {
    if (is_answered) handle_first_response(connection);
    return;
  }
  if (is_answered) {
    counters_.responses.add();
    request.record.response_s = now_s_ - start_s_;
  }
  request.record.is_impaired =
      connection.last_impairment_s - start_s_ >= request.record.scheduled_s - kImpairmentHorizonS;
  sink_.write_request(request.record);
}

void ClientHost::handle_first_response(Connection& connection) {
  ConnectionRecord& record = connection.record;
  record.response_s = now_s_;
  record.is_impaired = !std::isnan(connection.last_impairment_s);
  double lifetime_s = 0;
  switch (record.kind) {
    case ConnectionKind::kSession:
      counters_.sessions_open.add();
      return;
    case ConnectionKind::kAttempt:
      (now_s_ - record.scheduled_s <= kSuccessDeadlineS ? counters_.attempts_succeeded
                                                        : counters_.attempts_late)
          .add();
      lifetime_s = random_.draw_exponential(plan_.clients.lifetime_s);
      break;
    case ConnectionKind::kProbe:
      counters_.probes_succeeded.add();
      lifetime_s = random_.draw_exponential(plan_.clients.lifetime_s);
      break;
    case ConnectionKind::kAuxiliary:
    case ConnectionKind::kBot:
      break;
  }
  connection.state_deadline_ms = now_ms_ + std::llround(lifetime_s * 1000);
}

void ClientHost::TcpAdapter::deliver_bytes(std::span<const uint8_t> bytes) {
  if (connection_.purpose != Purpose::kBot) host_.verify_response_bytes(connection_, bytes);
}

void ClientHost::TcpAdapter::deliver_end_of_stream() {
  if (connection_.state != State::kClosing && connection_.purpose != Purpose::kBot)
    connection_.record.outcome = ConnectionOutcome::kWrongByte;
}

}  // namespace syntick::lab
