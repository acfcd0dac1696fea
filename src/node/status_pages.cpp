#include "node/status_pages.hpp"

#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <fstream>

#include <fmt/format.h>
#include <microhttpd.h>

#include "base/clock.hpp"
#include "base/endpoint.hpp"
#include "base/json.hpp"
#include "base/services.hpp"

namespace syntick {
namespace {

constexpr size_t kMaxNonceLength = 128;

double to_seconds(int64_t milliseconds) { return static_cast<double>(milliseconds) / 1000; }

int64_t get_resident_bytes() {
  int64_t total_page_count = 0;
  int64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> total_page_count >> resident_page_count;
  return resident_page_count * sysconf(_SC_PAGESIZE);
}

bool is_valid_nonce(std::string_view nonce) {
  return !nonce.empty() && nonce.size() <= kMaxNonceLength &&
         nonce.find_first_not_of("0123456789abcdefABCDEF") == std::string_view::npos;
}

std::optional<uint64_t> parse_index(std::string_view text) {
  uint64_t index = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), index);
  return error == std::errc() && end == text.end() ? std::optional(index) : std::nullopt;
}

template <class Value>
std::string format_sample(std::string_view name, std::string_view help, Value value,
                          std::string_view labels = "") {
  return format_metric_header(name, name.ends_with("_total") ? "counter" : "gauge", help) +
         fmt::format("{}{} {}\n", name, labels, value);
}

std::string format_keyring_metrics(const KeyringReport& keyring) {
  std::string text;
  text += format_sample("syntick_clock_unix_time_seconds", "The node's wall clock.",
                        to_seconds(keyring.unix_time_ms));
  text += format_sample("syntick_clock_steps_total", "Steps of the wall clock.", keyring.clock_step_count);
  text += format_sample("syntick_keyring_generation", "Generation of the keyring; 0 until it is read.",
                        keyring.generation);
  text += format_sample("syntick_keyring_read_errors_total", "Failed or refused reads of the keyring source.",
                        keyring.read_error_count);
  if (!keyring.is_loaded()) return text;

  text += format_sample("syntick_keyring_read_age_seconds",
                        "Time since the last successful read of the keyring source.",
                        to_seconds(keyring.last_read_age_ms));
  text += format_metric_header("syntick_key_info", "gauge", "A key that validates cookies.");
  uint32_t max_clock_skew_s = UINT32_MAX;
  for (const KeyReport& key : keyring.keys) {
    if (key.is_expired) continue;
    max_clock_skew_s = std::min(max_clock_skew_s, key.parameters.max_clock_skew_s);
    text += fmt::format("syntick_key_info{{fingerprint=\"{}\",state=\"{}\"}} 1\n",
                        format_fingerprint(key.fingerprint), get_name(key.role));
  }
  return text + format_sample("syntick_clock_max_skew_seconds",
                              "Clock difference between nodes that the keys allow.", max_clock_skew_s);
}

}  // namespace

std::string format_readiness(const std::vector<std::string>& problems) {
  return problems.empty() ? "ready" : fmt::format("not ready: {}", fmt::join(problems, "; "));
}

StatusPages::StatusPages(std::string role, const ServiceSet& services, KeyringWatcher& keyring_watcher)
    : role_(std::move(role)), keyring_watcher_(keyring_watcher), start_monotonic_ms_(get_monotonic_ms()) {
  set_services(services);
}

void StatusPages::set_services(const ServiceSet& services) {
  flood_monitor_.set_services(services);
  sample_reporter_.set_services(services);
  services_.clear();
  for (const Service& service : list_services(services)) services_.push_back(format_service(service));
}

void StatusPages::set_probe_log(ProbeLog& log) {
  probe_reporter_.emplace(log);
  const auto count_probes = [&log] { return log.next_index.load(); };
  metrics_.add_counter("probe_packets", "SYNs and completions of the fleet commands' probes.", count_probes);
  flood_monitor_.set_probe_counter(count_probes);
}

void StatusPages::update_probe_log(const KeyringSnapshot& keyring) {
  if (probe_reporter_) probe_reporter_->update_log(keyring.status_keys, keyring.report);
}

std::vector<std::string> StatusPages::find_readiness_problems() const {
  std::vector<std::string> problems;
  if (!keyring_watcher_.is_ready()) {
    const std::string error = keyring_watcher_.get_snapshot().report.read_error;
    problems.push_back(error.empty() ? "no keyring yet" : "no keyring: " + error);
  }
  if (auto problem = keyring_watcher_.get_record_problem()) problems.push_back(std::move(*problem));
  for (const ReadinessCheck& check : readiness_checks_) {
    if (auto problem = check()) problems.push_back(std::move(*problem));
  }
  return problems;
}

HttpResponse StatusPages::handle_request(const HttpRequest& request) {
  if (request.path == "/ready") return serve_ready();
  if (request.path == "/status") return serve_status(request);
  if (request.path == "/metrics") return serve_metrics();
  if (request.path == "/samples") return serve_samples(request);
  if (const auto page = pages_.find(request.path); page != pages_.end()) return page->second(request);
  return {MHD_HTTP_NOT_FOUND, "not found; the paths are /ready, /status and /metrics\n"};
}

HttpResponse StatusPages::serve_ready() const {
  const std::vector<std::string> problems = find_readiness_problems();
  const unsigned status = problems.empty() ? MHD_HTTP_OK : MHD_HTTP_SERVICE_UNAVAILABLE;
  return {status, format_readiness(problems) + '\n'};
}

HttpResponse StatusPages::serve_status(const HttpRequest& request) {
  const std::optional<std::string_view> nonce = request.find_query_parameter("nonce");
  if (nonce && !is_valid_nonce(*nonce)) {
    return {MHD_HTTP_BAD_REQUEST, fmt::format("nonce must be 1 to {} hexadecimal digits\n", kMaxNonceLength)};
  }
  const std::optional<std::string_view> probe_index = request.find_query_parameter("probe_index");
  if (probe_index && !parse_index(*probe_index))
    return {MHD_HTTP_BAD_REQUEST, "probe_index must be a decimal number below 2^64\n"};
  const KeyringSnapshot keyring = keyring_watcher_.get_snapshot();
  update_probe_log(keyring);
  nlohmann::json status = build_status(keyring.report);
  status["traffic"] = flood_monitor_.read_kind_counts();
  if (probe_reporter_) status["probes"] = probe_reporter_->read_report(parse_index(probe_index.value_or("")));
  HttpResponse response{MHD_HTTP_OK, format_json_line(status), "application/json"};
  if (nonce && !keyring.status_keys.empty()) {
    const std::string admin_address = format_endpoint(request.get_server_endpoint());
    response.headers.emplace_back(kStatusMacHeader,
                                  sign_status(keyring.status_keys, {*nonce, admin_address, response.body}));
  }
  return response;
}

HttpResponse StatusPages::serve_samples(const HttpRequest& request) const {
  const std::string_view nonce = request.find_query_parameter("nonce").value_or("");
  const std::optional<uint64_t> first_index =
      parse_index(request.find_query_parameter("first_index").value_or(""));
  if (!is_valid_nonce(nonce) || !first_index)
    return {MHD_HTTP_BAD_REQUEST, "nonce or first_index is missing or invalid; use `syntick capture`\n"};
  const std::string_view fingerprints = request.find_query_parameter("keys").value_or("");
  for (const StatusKey& key : keyring_watcher_.get_snapshot().status_keys) {
    if (fingerprints.find(format_fingerprint(key.fingerprint)) == std::string_view::npos) continue;
    const std::string admin_address = format_endpoint(request.get_server_endpoint());
    const std::string body = encode_samples(sample_reporter_.read_samples(*first_index));
    return {MHD_HTTP_OK, encrypt_reply(key, {nonce, admin_address, body}), "application/octet-stream"};
  }
  return {MHD_HTTP_FORBIDDEN, "this node has none of those keys\n"};
}

HttpResponse StatusPages::serve_metrics() {
  std::string text;
  text += format_sample("syntick_build_info", "The node's role and version.", 1,
                        fmt::format(R"({{role="{}",version="{}"}})", role_, SYNTICK_VERSION));
  text +=
      format_sample("syntick_ready", "1 if /ready returns 200.", find_readiness_problems().empty() ? 1 : 0);
  text += format_sample("syntick_uptime_seconds", "Time since the node started.", get_uptime_seconds());
  text += format_sample("process_cpu_seconds_total", "User and system CPU time.", get_cpu_seconds());
  text += format_sample("process_resident_memory_bytes", "Resident memory.", get_resident_bytes());
  text += format_keyring_metrics(keyring_watcher_.get_snapshot().report);
  text += metrics_.format_prometheus();
  text += flood_monitor_.format_prometheus();
  return {MHD_HTTP_OK, std::move(text), "text/plain; version=0.0.4; charset=utf-8"};
}

nlohmann::json StatusPages::build_status(const KeyringReport& keyring) const {
  const std::vector<std::string> problems = find_readiness_problems();
  nlohmann::json status = {
      {"role", role_},
      {"version", SYNTICK_VERSION},
      {"cookie_revision", kCookieRevision},
      {"ready", problems.empty() && keyring.is_loaded()},
      {"problems", problems},
      {"services", services_},
      {"clock", {{"unix_time_ms", keyring.unix_time_ms}, {"step_count", keyring.clock_step_count}}},
      {"keyring", keyring},
      {"uptime_seconds", get_uptime_seconds()},
      {"cpu_seconds", get_cpu_seconds()},
      {"resident_bytes", get_resident_bytes()},
      {"floods", flood_monitor_.to_json()},
      {"excess_rates", flood_monitor_.get_excess_rates()},
      {"counters", metrics_.to_json()},
  };
  if (role_ == "filter") {
    status["address_packets"] = flood_monitor_.count_address_packets();
  } else {
    status["service_connections"] = flood_monitor_.count_service_handshakes();
  }
  for (const auto& [name, get_section] : sections_) status[name] = get_section();
  return status;
}

double StatusPages::get_uptime_seconds() const {
  return to_seconds(get_monotonic_ms() - start_monotonic_ms_);
}

}  // namespace syntick
