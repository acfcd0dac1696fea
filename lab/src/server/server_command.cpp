#include "server/server_command.hpp"
#include "sample/batch_sampler.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <memory>
#include <vector>

#include "admission/random_key.hpp"
#include "base/errors.hpp"
#include "keyring/watcher.hpp"
#include "node/daemon_command.hpp"
#include "node/published.hpp"
#include "server/completion/admission_metrics.hpp"
#include "server/simulated_peers.hpp"
#include "tunnel/tunnel_listener.hpp"

namespace syntick::lab {
namespace {

// A busy server has a timer due every millisecond. Letting input trigger them halves its wakeups.
constexpr int64_t kTimerSlackMs = 10;

ApplicationKind parse_application(const std::string& name) {
  if (name == "echo") return ApplicationKind::kEcho;
  if (name == "echo-once") return ApplicationKind::kEchoOnce;
  if (name == "greeting") return ApplicationKind::kGreeting;
  if (name == "game") return ApplicationKind::kGame;
  throw InputError(fmt::format("\"{}\" is not an application; use echo, echo-once, greeting or game", name));
}

void add_server_metrics(MetricRegistry& metrics, const SimulatedServer& server) {
  const AdmissionCounters& admission = server.get_admission_counters();
  const auto get_accepted_count = [&] { return admission.connections_accepted.get(); };
  add_admission_metrics(
      metrics, {.get_decision_count =
                    [&](Reason reason) { return admission.decisions[static_cast<size_t>(reason)].get(); },
                .get_completion_count =
                    [&](bool is_valid) {
                      return (is_valid ? admission.valid_completions : admission.invalid_completions).get();
                    },
                .get_accepted_count = get_accepted_count,
                .get_opened_count = get_accepted_count,
                .get_search_count = [&] { return server.get_search_count(); }});
  const ServerCounters& counters = server.get_counters();
  const auto add_counter = [&](const char* name, const char* help, const Counter& counter) {
    metrics.add_counter(name, help, [&counter] { return counter.get(); });
  };
  metrics.add_labeled_counter("packets", "Packets received, by outcome.", "outcome", kOutcomeNames,
                              [&](size_t index) { return counters.packets[index].get(); });
  metrics.add_labeled_counter("connections_closed", "Connections that ended, by reason.", "reason",
                              kCloseReasonNames,
                              [&](size_t index) { return counters.connections_closed[index].get(); });
  metrics.add_gauge("connections_open", "Connections, except those in TIME_WAIT.",
                    [&] { return static_cast<double>(counters.connections_open.get()); });
  add_counter("connections_with_data", "Connections that delivered at least one byte.",
              counters.connections_with_data);
  add_counter("retransmissions", "Retransmission episodes.", counters.retransmissions);
  add_counter("protocol_violations", "Segments over the MSS or window, or without agreed timestamps.",
              counters.protocol_violations);
  add_counter("queue_overflows", "Drops that the kernel reported for a full receive queue.",
              counters.queue_overflows);
}

class ServerWorker final : PacketSink {
 public:
  ServerWorker(const ServerConfig& config, TunnelPort& port, ProbeLog& probe_log, SampleRing& sample_ring)
      : port_(port), server_(config, *this, get_monotonic_ms()) {
    server_.set_probe_log(&probe_log);
    sampler_.set_ring(sample_ring);
  }

  void enable_peers(const PeersConfig& config, const Endpoint& feed_endpoint, const Endpoint& own_tunnel) {
    peers_ = std::make_unique<SimulatedPeers>(config, feed_endpoint, own_tunnel, server_,
                                              static_cast<PacketSink&>(*this));
    server_.set_directory(peers_.get());
  }

  void run(WorkerContext& context, KeyringWatcher& watcher) {
    KeyReader keys = watcher.make_reader();
    std::vector<int> descriptors{port_.get_descriptor()};
    if (peers_) descriptors.push_back(peers_->get_descriptor());
    const int64_t max_timeout_ms = peers_ ? SimulatedPeers::kPublishIntervalMs / 2 : INT32_MAX;
    while (context.continue_running()) {
      const bool has_input = port_.receive_datagrams();
      const int64_t now_ns = get_monotonic_ns();
      const int64_t now_ms = now_ns / kNanosecondsPerMillisecond;
      const LiveKeys& live_keys = keys.get_live_keys(get_unix_time_ms());
      if (has_input) process_batches(live_keys, now_ns);
      server_.run_timers(live_keys, now_ms);
      port_.flush_packets();
      if (peers_) peers_->serve_feed(watcher, now_ms);
      if (has_input && !port_.get_reader().is_drained()) continue;
      const int64_t timeout_ms =
          std::clamp(server_.get_next_deadline_ms(now_ms) - now_ms, kTimerSlackMs, max_timeout_ms);
      context.wait_for_input(descriptors, timeout_ms * kNanosecondsPerMillisecond);
    }
  }

  // Thread-safe.
  void set_services(const ServiceSet& services) { service_updates_.store_value(services); }
  const SimulatedServer& get_server() const { return server_; }

 private:
  void process_batches(const LiveKeys& keys, int64_t now_ns) {
    if (const auto services = service_updates_.take_update(services_version_))
      server_.set_services(*services);
    server_.update_load(now_ns, port_.get_reader().measure_queue(now_ns));
    while (const TunnelBatch* batch = port_.read_batch()) {
      sampler_.sample_batch(batch->packets, static_cast<uint64_t>(now_ns));
      const Endpoint router = peers_ ? peers_->find_router(batch->peer) : batch->peer;
      if (router.port == 0) continue;  // no router has sent anything since the start
      const BatchResult& result =
          server_.process_batch(batch->packets, router, keys, now_ns / kNanosecondsPerMillisecond);
      if (result.reply_count == 0) continue;
      const uint32_t destination = port_.find_destination(batch->peer);
      for (uint32_t index = 0; index < batch->packets.size(); ++index) {
        if (result.outcomes[index] != Outcome::kSynAnswered) continue;
        port_.get_writer().forward_packet(destination, result.get_reply(index));
      }
    }
  }

  void send_packet(const Endpoint& peer, PacketView packet) override { port_.write_packet(peer, packet); }

  TunnelPort& port_;
  BatchSampler sampler_;
  SimulatedServer server_;
  std::unique_ptr<SimulatedPeers> peers_;
  Published<ServiceSet> service_updates_;
  uint64_t services_version_ = 0;
};

class ServerDaemon final : public Daemon {
 public:
  void declare_options(OptionSet& options) override {
    declare_node_options(options, node_config_);
    listener_.declare_options(options).set_required();
    options
        .add_option("app", "NAME", "Application: echo, echo-once, greeting or game",
                    [this](const std::string& name) { config_.application = parse_application(name); })
        .default_text = "echo";
    options.add_integer("max-connections", "Connection limit; SYNs are shed from 7/8 of it",
                        config_.admission.max_connections, 1, UINT32_MAX);
    options.add_string("replay-file", "FILE", "Keeps the replay memory across a restart",
                       config_.replay_path);
    options.add_endpoint("feed-listen", "Serves a feed to filters, and forwards moved sessions",
                         peers_.feed_endpoint);
    options.add_string("owners-file", "FILE", "Shared by the servers that forward to each other",
                       peers_.owners_path);
    options.add_integer("owners-capacity", "The most sessions of those servers", peers_.capacity, 1,
                        INT32_MAX);
    options.add_integer("server-index", "Unique among them", peers_.server_index, 0,
                        SharedOwners::kMaxServerCount - 1);
    options.add_validator([this] {
      if (peers_.feed_endpoint && (peers_.owners_path.empty() || !is_loopback(peers_.feed_endpoint->address)))
        throw InputError("--feed-listen needs a loopback address and --owners-file");
    });
    options.add_validator([this] {
      if (node_config_.worker_count == 1) return;
      throw InputError("a simulated server has one worker; remove --workers and start more servers");
    });
  }

  void run() override {
    const auto probe_log = std::make_unique<ProbeLog>();
    Node node("server", node_config_);
    listener_.open_ports(node, 1);
    config_.services = node_config_.services;
    config_.admission.deferral_handler.hash_key = generate_random_key();
    node.set_probe_log(*probe_log);
    ServerWorker worker(config_, listener_.get_port(0), *probe_log, node.get_sample_ring());
    if (peers_.feed_endpoint)
      worker.enable_peers(peers_, *peers_.feed_endpoint, listener_.get_sockets()[0].get_local_endpoint());
    add_server_metrics(node.get_metrics(), worker.get_server());
    node.add_traffic_source(
        [&](TrafficCounts& totals) { worker.get_server().get_counters().traffic.add_to_totals(totals); });
    node.set_reload_handler([&](const ServiceSet& services) { worker.set_services(services); });
    node.add_worker("server",
                    [&](WorkerContext& context) { worker.run(context, node.get_keyring_watcher()); });
    node.run();
  }

 private:
  NodeConfig node_config_;
  ServerConfig config_;
  PeersConfig peers_;
  TunnelListener listener_;
};

}  // namespace

void add_server_command(CLI::App& app) {
  add_daemon_command(app, "server", "Run a simulated server on a UDP tunnel",
                     std::make_shared<ServerDaemon>());
}

}  // namespace syntick::lab
