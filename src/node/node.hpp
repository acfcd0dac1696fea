// What every daemon has around its packet workers: the keyring watcher, the admin endpoint, metrics, signal
// handling and systemd notification.
#pragma once

#include <linux/capability.h>

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include <nlohmann/json_fwd.hpp>

#include "node/http_server.hpp"
#include "node/metrics.hpp"
#include "node/node_config.hpp"
#include "node/worker_context.hpp"
#include "packet/traffic.hpp"

namespace syntick {

class KeyringWatcher;
struct ProbeLog;
struct SampleRing;

// Construct it before any other thread starts, register everything, then call run. Callbacks other than
// workers run on the thread that calls run, and only during it, so they may refer to objects that are
// declared after the node.
class Node {
 public:
  // Blocks SIGHUP, SIGINT and SIGTERM, and binds the admin address. Starts no thread, and reads no keyring
  // yet.
  Node(const std::string& role, const NodeConfig& config);
  ~Node();

  KeyringWatcher& get_keyring_watcher();
  MetricRegistry& get_metrics();

  // Adds "name": "ADDR:PORT" to the "listening" line.
  void add_listening_endpoint(const std::string& name, const Endpoint& endpoint);
  // `get_problem` returns why the node is not ready, or nothing.
  void add_readiness_check(std::function<std::optional<std::string>()> get_problem);
  // Adds "name": get_section() to /status.
  void add_status_section(std::string name, std::function<nlohmann::json()> get_section);
  // Serves `path` on the admin endpoint.
  void add_admin_page(std::string path, HttpServer::Handler handle_request);
  // `add_counts` adds the daemon's cumulative counts to `totals`, four times per second and for each scrape.
  void add_traffic_source(std::function<void(TrafficCounts& totals)> add_counts);
  // Keeps the keys of `log` current, and reports its records in /status.
  void set_probe_log(ProbeLog& log);
  // What /samples serves: the node's own ring, for user-space workers, unless a BPF program's is set.
  SampleRing& get_sample_ring();
  void set_sample_ring(SampleRing& ring);
  // Irreversibly drops all but the `retained` CAP_ constants. Call before run, so that every thread inherits
  // it.
  static void drop_capabilities(std::vector<int> retained);
  // On SIGHUP, once changed options are stored in their targets, `apply` must put them all into effect, or
  // throw and change nothing. A service that remains keeps its index. Without a handler, a change is refused.
  void set_reload_handler(ReloadHandler apply);
  // Runs instead of that handler if no option has changed, to reread the files that options name.
  void set_file_reload_handler(std::function<void()> reload_files);
  // For a reload's slow steps: runs `task` on another thread, and serves the admin endpoint and the watchdog
  // until it has ended. Rethrows its exception.
  void run_in_background(const std::function<void()>& task);
  // `run_task` runs once a second.
  void add_periodic_task(std::function<void()> run_task);
  // `run_worker` gets its own thread. If it returns or throws, the node stops.
  void add_worker(std::string name, std::function<void(WorkerContext&)> run_worker);

  // Starts the keyring watcher, the workers and the admin endpoint, prints the "listening" line, and returns
  // after SIGINT or SIGTERM with all of them stopped. Rethrows a worker's exception.
  void run();

 private:
  struct Runtime;
  std::unique_ptr<Runtime> runtime_;
};

}  // namespace syntick
