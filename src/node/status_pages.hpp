// The contents of /ready, /status, /metrics and /samples.
#pragma once

#include <map>

#include "keyring/watcher.hpp"
#include "node/flood_monitor.hpp"
#include "node/http_server.hpp"
#include "node/metrics.hpp"
#include "node/probe_reporter.hpp"
#include "node/sample_reporter.hpp"
#include "packet/service_set.hpp"

namespace syntick {

// "ready" or "not ready: PROBLEM; PROBLEM".
std::string format_readiness(const std::vector<std::string>& problems);

class StatusPages {
 public:
  using ReadinessCheck = std::function<std::optional<std::string>()>;
  using Section = std::function<nlohmann::json()>;

  StatusPages(std::string role, const ServiceSet& services, KeyringWatcher& keyring_watcher);

  MetricRegistry& get_metrics() { return metrics_; }
  FloodMonitor& get_flood_monitor() { return flood_monitor_; }
  SampleReporter& get_sample_reporter() { return sample_reporter_; }
  void set_services(const ServiceSet& services);
  void add_readiness_check(ReadinessCheck check) { readiness_checks_.push_back(std::move(check)); }
  void add_section(std::string name, Section section) { sections_[std::move(name)] = std::move(section); }
  void add_page(std::string path, HttpServer::Handler handler) {
    pages_[std::move(path)] = std::move(handler);
  }
  void set_probe_log(ProbeLog& log);
  void update_probe_log(const KeyringSnapshot& keyring);

  // Empty if the node is ready.
  std::vector<std::string> find_readiness_problems() const;
  HttpResponse handle_request(const HttpRequest& request);

 private:
  HttpResponse serve_ready() const;
  HttpResponse serve_status(const HttpRequest& request);
  HttpResponse serve_metrics();
  HttpResponse serve_samples(const HttpRequest& request) const;
  nlohmann::json build_status(const KeyringReport& keyring) const;
  double get_uptime_seconds() const;

  std::string role_;
  std::vector<std::string> services_;
  KeyringWatcher& keyring_watcher_;
  int64_t start_monotonic_ms_;
  MetricRegistry metrics_;
  FloodMonitor flood_monitor_;
  SampleReporter sample_reporter_;
  std::vector<ReadinessCheck> readiness_checks_;
  std::map<std::string, Section> sections_;
  std::map<std::string, HttpServer::Handler, std::less<>> pages_;  // by path
  std::optional<ProbeReporter> probe_reporter_;
};

}  // namespace syntick
