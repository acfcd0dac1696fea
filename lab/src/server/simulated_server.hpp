// A whole server: SYN cookies, admission, TCP and an application. It has no sockets or clocks, so the daemon
// and the deterministic simulation run the same code. Not thread-safe, except for reading the counters.
#pragma once

#include <string>
#include <vector>

#include "probe/log.hpp"
#include "responder/shedder.hpp"
#include "responder/traffic_counter.hpp"
#include "server/application.hpp"
#include "server/replay_storage.hpp"
#include "server/simulated_admission.hpp"
#include "tcp/connection_table.hpp"
#include "tcp/timer_wheel.hpp"

namespace syntick::lab {

struct ServerConfig {
  ServiceSet services{};
  ApplicationKind application = ApplicationKind::kEcho;
  AdmissionConfig admission{};
  uint32_t replay_capacity = 1 << 20;  // completions remembered, 8 bytes each
  std::string replay_path{};           // if set, they are remembered across a restart
  TcpConfig tcp{.max_send_queue_size = 1 << 20, .keepalive_idle_ms = 300'000};
};

enum class CloseReason : uint8_t { kFin, kReset, kTimeout, kReplaced };
inline constexpr const char* kCloseReasonNames[] = {"fin", "reset", "timeout", "replaced"};

struct ServerCounters {
  Counter packets[kOutcomeCount];
  Counter connections_open;  // excludes TIME_WAIT
  Counter connections_with_data;
  Counter connections_closed[std::size(kCloseReasonNames)];
  Counter retransmissions;
  Counter protocol_violations;
  Counter queue_overflows;
  TrafficCounter traffic;
};

// Takes every packet that the server sends, except SYN-ACKs.
class PacketSink {
 public:
  // `packet` is valid during the call. `peer` is the tunnel peer that last carried the connection.
  virtual void send_packet(const Endpoint& peer, PacketView packet) = 0;

 protected:
  ~PacketSink() = default;
};

// Knows the sessions of the other servers.
class SessionDirectory {
 public:
  // True if another server has `flow`. That one then gets `packet`, unless it is empty.
  virtual bool forward_segment(const Flow& flow, PacketView packet) = 0;
  // False if another server was first.
  virtual bool claim_session(const Flow& flow) = 0;
  virtual void release_session(const Flow& flow) = 0;

 protected:
  ~SessionDirectory() = default;
};

// All times are monotonic.
class SimulatedServer {
 public:
  SimulatedServer(const ServerConfig& config, PacketSink& sink, int64_t now_ms);

  // Ends no connection, but those of a removed service get no more segments.
  void set_services(const ServiceSet& services) { responder_.set_services(services); }

  // Optional. Both keep the pointer.
  void set_probe_log(ProbeLog* log) { probe_log_ = log; }
  void set_directory(SessionDirectory* directory) { directory_ = directory; }
  std::vector<Flow> list_flows() const;

  // Optional. Call before the batches of each receive call, so that SYNs are shed under overload.
  void update_load(int64_t monotonic_ns, const QueueState& queue);

  // Takes up to kMaxBatchSize packets, with kPacketReadSize readable bytes each. The caller sends
  // get_reply(i) to `peer` wherever the outcome is kSynAnswered. The result is valid until the next call.
  const BatchResult& process_batch(std::span<const PacketView> packets, const Endpoint& peer,
                                   const LiveKeys& keys, int64_t now_ms);

  void run_timers(const LiveKeys& keys, int64_t now_ms);
  // When to call run_timers() next; at most kMaxTimerIntervalMs after `now_ms`.
  int64_t get_next_deadline_ms(int64_t now_ms) const;

  const ServerCounters& get_counters() const { return counters_; }
  const AdmissionCounters& get_admission_counters() const { return admission_.get_counters(); }
  uint64_t get_search_count() const { return admission_.get_deferral_handler().get_search_count(); }

  static constexpr int64_t kMaxTimerIntervalMs = 1000;

 private:
  struct Session {
    TcpConnection connection;
    Application application;
    Endpoint peer{};
    bool is_counted_open = false;
    bool has_received_data = false;
  };
  struct ParsedSegment {
    Segment segment;
    const uint8_t* payload;
    uint8_t service_index;
  };
  class SessionHost;

  uint32_t answer_probes(std::span<const PacketView> packets, const LiveKeys& keys, bool has_room);
  ProbeAction record_probe(std::span<const PacketView> packets, uint32_t index);
  Reason process_segment(const Segment& segment, const uint8_t* payload, const Endpoint& peer,
                         const LiveKeys& keys, int64_t now_ms, bool is_submission = false);
  void process_other_traffic(PacketView packet, int64_t now_ms);
  uint32_t open_session(const Segment& completion, const Decision& decision, const Endpoint& peer,
                        int64_t now_ms);
  void send_challenges(const Endpoint& peer, const Challenge& challenge);
  // Call after every operation on a connection. May erase it.
  void update_session(uint32_t index, TcpEvents events);
  void count_close(Session& session, CloseReason reason);
  void erase_session(uint32_t index);
  void send_segment(const Endpoint& peer, const Segment& segment, const uint8_t* payload);
  uint32_t get_open_count() const { return static_cast<uint32_t>(counters_.connections_open.get()); }

  ServerConfig config_;
  PacketSink& sink_;
  ProbeLog* probe_log_ = nullptr;
  SessionDirectory* directory_ = nullptr;
  Responder responder_;
  Shedder shedder_;
  ReplayStorage replay_storage_;
  ReplaySet replay_set_;
  SimulatedAdmission admission_;
  TokenBucket challenge_ack_bucket_;
  ConnectionTable<Session> sessions_;
  TimerWheel timers_;
  BatchResult result_{};
  std::array<ParsedSegment, kMaxBatchSize> segments_{};  // of the current batch
  ServerCounters counters_;
};

}  // namespace syntick::lab
