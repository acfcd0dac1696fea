// Bots: clients that complete a handshake, send no data, and reset. They have no entry in the address pool.
#include "base/clock.hpp"
#include "clients/client_host.hpp"

namespace syntick::lab {
namespace {

// After this many ports that are in use, a bot is recorded as never started.
constexpr uint32_t kMaxPortDrawCount = 256;

}  // namespace

void ClientHost::open_bot(const ScheduledConnection& scheduled) {
  counters_.bots.add();
  for (uint32_t count = 0; count < kMaxPortDrawCount; ++count) {
    const Flow flow = make_flow(scheduled.address, kFirstClientPort + random_.draw_below(kClientPortCount),
                                population_.draw_service(get_family(scheduled.address), random_));
    if (table_.find(flow.get_reverse()) != kNoIndex) continue;
    bot_address_bits_[get_bot_address_bit(scheduled.address.words[3])] = true;
    return start_handshake(add_connection(flow, scheduled, random_.draw_fraction()));
  }
  record_missing_port(scheduled);
}

void ClientHost::complete_bot_handshake(uint32_t index) {
  Connection& connection = table_[index];
  counters_.bots_connected.add();
  connection.state_deadline_ms =
      now_ms_ + std::llround(plan_.floods[connection.record.index].idle_duration_s * 1000);
  TcpAdapter adapter(*this, index);
  connection.tcp.send_ack(adapter);
  update_connection(index);
}

void ClientHost::reset_bot(uint32_t index) {
  TcpAdapter adapter(*this, index);
  table_[index].tcp.abort(adapter);
  end_connection(index);
}

int64_t ClientHost::schedule_bot_resets() {
  constexpr uint32_t kResetsPerMs = 50;
  uint32_t count = 0;
  table_.visit_indexes([&](uint32_t index) {
    Connection& connection = table_[index];
    if (connection.purpose != Purpose::kBot || connection.state != State::kEstablished) return;
    connection.state_deadline_ms = std::min(connection.state_deadline_ms, now_ms_ + count++ / kResetsPerMs);
    timers_.schedule(index, connection.state_deadline_ms);
  });
  constexpr double kMarginMs = 20;  // for a reordered packet and the timers' resolution
  const int64_t last_reset_ms = count / kResetsPerMs;
  return count == 0 ? now_ns_
                    : now_ns_ + (last_reset_ms + std::llround(population_.get_rtt_ms(1) / 2 + kMarginMs)) *
                                    kNanosecondsPerMillisecond;
}

}  // namespace syntick::lab
