// One machine: its clock, its keyring source and its production filter or server. Checks P6 on every SYN.
#pragma once

#include <memory>

#include "filter/filter.hpp"
#include "fleet/nodes/node_status.hpp"
#include "keyring/state.hpp"
#include "server/simulated_server.hpp"
#include "simulation/context.hpp"

namespace syntick::simulation {

enum class Role : uint8_t { kFilter, kServer };

// Each fault lasts until the given true time.
struct NodeFaults {
  int64_t source_outage_end_ms = 0;
  int64_t overload_end_ms = 0;
  int64_t pause_end_ms = 0;
  int64_t path_fault_end_ms = 0;    // a filter's SYN-ACKs arrive altered
  int64_t admin_outage_end_ms = 0;  // status requests time out
  // Of a server, whose sessions need none of these.
  int64_t daemon_outage_end_ms = 0;  // its program continues with the keys that it has
  int64_t unready_end_ms = 0;        // a check of the host fails
  int64_t listener_outage_end_ms = 0;
};

class Node final : private lab::PacketSink {
 public:
  struct Response {
    Verdict verdict = Verdict::kDrop;
    std::optional<Packet> syn_ack{};
  };

  // `flood` must outlive the node. Some of its SYNs share each batch.
  Node(Context& context, Role role, uint32_t index, Keyring keyring, std::span<const Packet> flood);

  void start_process();
  void kill_process();
  void publish_keyring(const Keyring& keyring);
  void read_source();
  void run_timers();
  std::optional<ProbeReport> read_probe_report(std::optional<uint64_t> first_index) const;
  // Offsets outside [0, kMaxClockSkewMs] are faults.
  void set_clock_offset(int64_t offset_ms);

  Response receive_packet(const Packet& packet);
  // Whether a server accepts `completion` or a filter validates it; nothing if the node does not examine it.
  std::optional<bool> test_completion(const Segment& completion);

  const std::string& get_name() const { return name_; }
  bool is_server() const { return role_ == Role::kServer; }
  bool is_running() const { return filter_ || server_; }
  // Of the keyring that the process holds, or 0.
  int64_t get_generation() const { return keyring_.get_keyring() ? keyring_.get_keyring()->generation : 0; }
  bool has_unread_keyring() const { return source_.generation != get_generation(); }
  KeyringReport get_keyring_report() { return keyring_.get_report(read_clock()); }
  ClockReading read_clock() const;
  int64_t get_clock_offset_ms() const { return clock_offset_ms_; }
  bool has_correct_clock() const;
  bool has_daemon() const { return is_running() && context_.get_time_ms() >= faults.daemon_outage_end_ms; }
  bool has_listener() const { return context_.get_time_ms() >= faults.listener_outage_end_ms; }
  bool is_ready() const;
  uint64_t get_connection_count() const;
  // Connections opened by a server, or completions validated by a filter.
  uint64_t get_acceptance_count() const;

  // The true times of past events, for the checkers.
  int64_t get_start_time_ms() const { return start_time_ms_; }
  int64_t get_activation_time_ms() const { return activation_time_ms_; }
  int64_t get_clock_step_time_ms() const { return clock_step_time_ms_; }
  // Both cover the time since the node first read its present generation.
  int64_t get_max_unix_time_ms() const { return std::max(max_unix_time_ms_, read_clock().unix_time_ms); }
  // True if the process has had a keyring, and a clock within the skew, ever since `time_ms`.
  bool is_healthy_since(int64_t time_ms) const;

  NodeFaults faults;
  std::vector<Flood> floods;
  bool is_draining = false;
  std::map<std::string, uint64_t> service_connection_counts;
  Traffic<uint64_t> client_counts;  // without the checkers' packets
  std::function<void(Packet)> send_to_client;

 private:
  void follow_activation();

  void send_packet(const Endpoint& peer, PacketView packet) override;
  void set_probe_log(std::unique_ptr<ProbeLog> log);
  void update_probe_log();
  const BatchResult& process_batch(std::span<const PacketView> batch, const LiveKeys& keys);

  Context& context_;
  Role role_;
  std::string name_;
  std::span<const Packet> flood_;
  Keyring source_;
  KeyringState keyring_;
  KeyringReport record_;  // only the expired keys
  std::unique_ptr<Filter> filter_;
  std::unique_ptr<lab::SimulatedServer> server_;
  std::unique_ptr<ProbeLog> probe_log_;
  std::optional<ProbeReporter> probe_reporter_;
  std::vector<StatusKey> status_keys_;
  std::vector<Flow> syn_table_;  // for Defect::kSynTable
  uint64_t sent_packet_count_ = 0;
  int64_t clock_offset_ms_ = 0;
  int64_t start_time_ms_ = 0;
  int64_t ready_time_ms_ = 0;
  int64_t activation_time_ms_ = 0;
  int64_t clock_step_time_ms_ = 0;
  int64_t clock_recovery_time_ms_ = 0;
  int64_t last_generation_ = 0;
  int64_t max_unix_time_ms_ = 0;
};

}  // namespace syntick::simulation
