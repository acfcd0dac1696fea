#pragma once

#include <atomic>
#include <future>
#include <stop_token>

#include "clients/client_host.hpp"
#include "generator/options.hpp"
#include "generator/supervisor.hpp"
#include "tunnel/tunnel_reader.hpp"
#include "tunnel/tunnel_writer.hpp"

namespace syntick::lab {

// The tunnel endpoints of the "open_sessions" command.
struct ClientTargets {
  std::vector<Endpoint> routers;
  std::optional<Endpoint> other_server_router;
  std::optional<Endpoint> old_secret_filter;
};

struct ClientContext {
  const GeneratorOptions& options;
  const Population& population;
  const HugePageVector<SessionTuple>& sessions;
  const StartSignal& start_signal;
  std::filesystem::path output_directory;
  uint32_t shard_count;
  std::shared_future<ClientTargets> targets;
  CompletionHandler report_completion;
  std::function<void()> report_ready;  // called by each worker once its sessions are open
};

// Runs one shard of the clients on a thread and a socket of its own.
class ClientWorker {
 public:
  // `socket` must outlive the worker.
  ClientWorker(const ClientContext& context, const UdpSocket& socket, uint32_t shard_index,
               ClientCounters& counters);

  // Opens the sessions, runs the plan, sends the final requests and writes the records.
  void run(const std::stop_token& stop_token);

 private:
  enum class Phase : uint8_t {
    kOpeningSessions,
    kAwaitingStart,
    kRunning,
    kSendingFinalRequests,
    kResettingBots,
    kFinished
  };

  void connect_targets(const ClientTargets& targets);
  bool receive_packets();
  void release_due_packets(int64_t now_ns);
  // Returns when it next needs a call, unless a packet arrives.
  int64_t advance_phase(int64_t now_ns);
  bool advance_sweep(int64_t now_ns);
  double start_due_traffic(double time_s);

  ClientContext context_;
  const Plan& plan_;
  const UdpSocket& socket_;
  ClientCounters& counters_;
  Shard shard_;
  HugePageVector<uint32_t> session_indexes_;
  ConnectionSchedule connection_schedule_;
  RequestSchedule request_schedule_;
  FileRecordSink sink_;
  DelayQueue delay_queue_;
  ClientHost host_;
  TunnelReader reader_;
  TunnelWriter writer_;  // indexed by Route
  std::vector<SessionRequest> due_requests_;
  Phase phase_ = Phase::kOpeningSessions;
  SessionSweep sweep_{0, 0};
  int64_t start_ns_ = 0;
  int64_t end_ns_ = 0;  // of kResettingBots
};

}  // namespace syntick::lab
