#include "node/node.hpp"

#include <sys/signalfd.h>

#include <csignal>
#include <cstdlib>
#include <cstring>
#include <future>

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <systemd/sd-daemon.h>

#include "base/capabilities.hpp"
#include "base/endpoint.hpp"
#include "base/json.hpp"
#include "base/log.hpp"
#include "base/system_call.hpp"
#include "node/reload_request.hpp"
#include "node/status_pages.hpp"
#include "node/worker_pool.hpp"

namespace syntick {
namespace {

constexpr int64_t kCheckIntervalMs = 1000;
// Until the first check, readiness is polled this often, and a node that is not ready yet is not reported.
constexpr int64_t kStartupPollIntervalMs = 20;
constexpr int kBackgroundPollIntervalMs = 5;

// Threads that start later inherit the mask.
FileDescriptor block_signals() {
  std::signal(SIGPIPE, SIG_IGN);
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGHUP);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return FileDescriptor(check_system_call(signalfd(-1, &signals, SFD_CLOEXEC), "cannot create a signalfd"));
}

}  // namespace

// The main thread sleeps in one poll call, from which it serves admin requests and supervises the workers.
struct Node::Runtime {
  FileDescriptor signals = block_signals();
  KeyringWatcher keyring_watcher;
  StatusPages pages;
  HttpServer http_server;
  WorkerPool workers;
  nlohmann::json listening_event = {{"event", "listening"}};
  std::string announced_state;
  decltype(NodeConfig::reload_options) reload_options;
  ReloadHandler reload_handler = [](const ServiceSet&) {
    throw std::runtime_error("this daemon cannot reload its options; restart it");
  };
  std::function<void()> file_reload_handler = [] {};
  std::vector<std::function<void()>> periodic_tasks;
  int64_t next_check_ms = 0;
  uint64_t reload_count = 0;
  std::string reload_error;

  Runtime(std::string role, const NodeConfig& config)
      : keyring_watcher(config.keyring, KeyringWatcher::kDeferStart),
        pages(std::move(role), config.services, keyring_watcher),
        http_server(config.admin_listen,
                    [this](const HttpRequest& request) { return pages.handle_request(request); }),
        reload_options(config.reload_options) {}

  void run_event_loop() {
    next_check_ms = get_monotonic_ms() + kCheckIntervalMs;
    pollfd entries[] = {{signals.get(), POLLIN, 0},
                        {workers.get_stop_descriptor(), POLLIN, 0},
                        {http_server.get_descriptor(), POLLIN, 0}};
    while ((entries[0].revents == 0 || handle_signal()) && entries[1].revents == 0)
      poll(entries, std::size(entries), run_due_work());
  }

  // Signals wait until `task` has ended.
  void run_in_background(const std::function<void()>& task) {
    std::future<void> result = std::async(std::launch::async, task);
    pollfd entry{http_server.get_descriptor(), POLLIN, 0};
    while (result.wait_for(std::chrono::seconds(0)) != std::future_status::ready)
      poll(&entry, 1, std::min(run_due_work(), kBackgroundPollIntervalMs));
    result.get();
  }

  // Returns the timeout of the next poll call.
  int run_due_work() {
    http_server.serve_requests();
    const int64_t now_ms = get_monotonic_ms();
    pages.get_sample_reporter().update_interval(now_ms);
    if (now_ms >= next_check_ms) {
      next_check_ms = now_ms + kCheckIntervalMs;
      if (workers.check_progress()) sd_notify(0, "WATCHDOG=1");
      pages.update_probe_log(keyring_watcher.get_snapshot());
      announce_readiness();
      for (const auto& run_task : periodic_tasks) run_task();
    } else if (announced_state.empty() && pages.find_readiness_problems().empty()) {
      announce_readiness();
    }
    const int64_t timeout_ms =
        std::min(pages.get_flood_monitor().poll_sources(),
                 announced_state.empty() ? kStartupPollIntervalMs : next_check_ms - now_ms);
    return static_cast<int>(http_server.get_timeout_ms(timeout_ms));
  }

  // Returns false for a signal that stops the node.
  bool handle_signal() {
    signalfd_siginfo information{};
    check_system_call(read(signals.get(), &information, sizeof(information)), "cannot read a signal");
    if (information.ssi_signo != SIGHUP) return false;
    keyring_watcher.request_read();
    reload_configuration();
    ++reload_count;
    send_reload_result(information.ssi_int, reload_error);
    return true;
  }

  void reload_configuration() {
    try {
      const std::vector<std::string> changed_keys = reload_options([this](const ServiceSet& services) {
        reload_handler(services);
        pages.set_services(services);
      });
      if (changed_keys.empty()) file_reload_handler();
      reload_error.clear();
      log_info("reloaded: {}",
               changed_keys.empty() ? "no option changed" : fmt::format("{}", fmt::join(changed_keys, ", ")));
    } catch (const std::exception& error) {
      reload_error = error.what();
      log_warning("reload refused, keeping the previous options: {}", reload_error);
    }
  }

  // Tells systemd and the log about a change.
  void announce_readiness() {
    const std::vector<std::string> problems = pages.find_readiness_problems();
    const std::string state = format_readiness(problems);
    if (std::exchange(announced_state, state) == state) return;
    write_log(problems.empty() ? LogLevel::kInfo : LogLevel::kWarning, state);
    // A problem, such as a missing keyring, may last, and must not keep `systemctl start` waiting.
    sd_notifyf(0, "READY=1\nSTATUS=%s", state.substr(0, state.find('\n')).c_str());
  }
};

Node::Node(const std::string& role, const NodeConfig& config)
    : runtime_(std::make_unique<Runtime>(role, config)) {
  // systemd sets it to a list of paths.
  if (const char* paths = secure_getenv("STATE_DIRECTORY"); paths != nullptr && *paths != '\0') {
    const std::string_view directory(paths, std::strcspn(paths, ":"));
    runtime_->keyring_watcher.open_record(fmt::format("{}/{}-keys.json", directory, role));
  }
  add_listening_endpoint("admin", runtime_->http_server.get_endpoint());
  add_status_section("reload", [this] {
    return nlohmann::json{{"count", runtime_->reload_count}, {"error", runtime_->reload_error}};
  });
  get_metrics().add_gauge("reload_failed", "1 if the last reload was refused.",
                          [this] { return runtime_->reload_error.empty() ? 0 : 1; });
  add_readiness_check([this]() -> std::optional<std::string> {
    const std::optional<std::string> name = runtime_->workers.find_stalled_worker();
    return name ? std::optional(fmt::format("thread {} is stalled", *name)) : std::nullopt;
  });
}

Node::~Node() = default;

KeyringWatcher& Node::get_keyring_watcher() { return runtime_->keyring_watcher; }

MetricRegistry& Node::get_metrics() { return runtime_->pages.get_metrics(); }

void Node::add_listening_endpoint(const std::string& name, const Endpoint& endpoint) {
  runtime_->listening_event[name] = format_endpoint(endpoint);
}

void Node::add_readiness_check(std::function<std::optional<std::string>()> get_problem) {
  runtime_->pages.add_readiness_check(std::move(get_problem));
}

void Node::add_status_section(std::string name, std::function<nlohmann::json()> get_section) {
  runtime_->pages.add_section(std::move(name), std::move(get_section));
}

void Node::add_admin_page(std::string path, HttpServer::Handler handle_request) {
  runtime_->pages.add_page(std::move(path), std::move(handle_request));
}

void Node::add_traffic_source(std::function<void(TrafficCounts&)> add_counts) {
  runtime_->pages.get_flood_monitor().add_source(std::move(add_counts));
}

void Node::set_probe_log(ProbeLog& log) { runtime_->pages.set_probe_log(log); }

SampleRing& Node::get_sample_ring() { return runtime_->pages.get_sample_reporter().get_ring(); }

void Node::set_sample_ring(SampleRing& ring) { runtime_->pages.get_sample_reporter().set_ring(ring); }

void Node::drop_capabilities(std::vector<int> retained) {
  // Root may have been given a keyring or a configuration that another user owns.
  retained.push_back(CAP_DAC_READ_SEARCH);
  retain_capabilities(retained);
}

void Node::set_reload_handler(ReloadHandler apply) { runtime_->reload_handler = std::move(apply); }

void Node::set_file_reload_handler(std::function<void()> reload_files) {
  runtime_->file_reload_handler = std::move(reload_files);
}

void Node::run_in_background(const std::function<void()>& task) { runtime_->run_in_background(task); }

void Node::add_periodic_task(std::function<void()> run_task) {
  runtime_->periodic_tasks.push_back(std::move(run_task));
}

void Node::add_worker(std::string name, std::function<void(WorkerContext&)> run_worker) {
  runtime_->workers.add_worker(std::move(name), std::move(run_worker));
}

void Node::run() {
  {
    const absl::Cleanup stop_workers = [this] { runtime_->workers.stop_workers(); };
    start_log_thread();
    runtime_->keyring_watcher.start_threads();
    runtime_->workers.start_workers();
    print_json_line(runtime_->listening_event);
    runtime_->run_event_loop();
    sd_notify(0, "STOPPING=1");
    log_info("stopping");
  }
  runtime_->workers.rethrow_worker_exception();
}

}  // namespace syntick
