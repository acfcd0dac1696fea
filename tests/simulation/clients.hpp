// Clients that verify every echoed byte. They check P4 until the first byte arrives, and P2 and P7 from then
// on.
#pragma once

#include "simulation/faults.hpp"
#include "tcp/connection.hpp"

namespace syntick::simulation {

// Every session ends this long after its first SYN, or counts as stalled.
inline constexpr int64_t kSessionTimeoutMs = 120'000;

class Clients {
 public:
  Clients(Context& context, Fleet& fleet, const FaultInjector& faults);

  // Call after all sessions have ended.
  void check_success_rate();

 private:
  struct Session {
    Segment syn;
    const Node* server;
    int64_t start_time_ms;
    bool is_tuple_reused;
    int64_t remaining_request_count;
    bool is_connected = false;
    lab::TcpConnection connection{};
    uint32_t sent_size = 0;
    uint32_t received_size = 0;
    int64_t timer_deadline_ms = lab::kNoDeadline;
  };
  using SessionHandler = void (Clients::*)(Session&);
  class Host;

  void start_session(const Segment& syn, bool is_tuple_reused);
  // Does nothing if the session has ended by then.
  void schedule_handler(const Session& session, int64_t delay_ms, SessionHandler handler);
  void send_syn(Session& session);
  void receive_packet(const Packet& packet);
  void connect_session(Session& session, const Segment& syn_ack);
  void send_request(Session& session);
  void handle_timer(Session& session);
  void update_session(Session& session, lab::TcpEvents events);
  void verify_bytes(Session& session, std::span<const uint8_t> bytes);
  void check_response_time(Session& session);
  void handle_session_timeout(Session& session);
  void record_failure(const Session& session, std::string_view description);
  void end_session(Session& session);
  bool is_handshake_protected(const Session& session) const;

  Context& context_;
  Fleet& fleet_;
  const FaultInjector& faults_;
  std::map<uint64_t, Session> sessions_;  // by the hash of the client's flow
  uint64_t attempt_count_ = 0;
  uint64_t late_attempt_count_ = 0;
};

}  // namespace syntick::simulation
