#include "screen/filter_directory.hpp"

#include <nlohmann/json.hpp>

#include "admission/random_key.hpp"
#include "base/capabilities.hpp"
#include "base/log.hpp"
#include "keyring/watcher.hpp"

namespace syntick {

void ScreeningConfig::declare_options(OptionSet& options, const ServiceSet& services) {
  directory::declare_reader_options(options, directory, services, true);
  options
      .add_integer("screening-rate",
                   "With --peer, drop the segments of no known session while more than N per "
                   "second arrive",
                   rate, 1, 10'000'000'000)
      .set_reloadable(rate);
}

FilterDirectory::FilterDirectory(Node& node, bool is_supported)
    : watcher_(node.get_keyring_watcher()), is_supported_(is_supported) {
  node.add_status_section("peer", [this] {
    nlohmann::json peers = nlohmann::json::array();
    for (const Endpoint& peer : config_.peers) peers.push_back(format_endpoint(peer));
    return peers;
  });
  node.add_status_section("screening", [this] { return describe_screening(); });
  MetricRegistry& metrics = node.get_metrics();
  metrics.add_gauge("screening_active", "1 while the filter drops the segments of no known session.",
                    [this] { return state_.is_screening(get_monotonic_ns()) ? 1 : 0; });
  metrics.add_gauge("directory_problems", "Missing peers, stale feeds and other problems that /status lists.",
                    [this] {
                      const std::scoped_lock lock(mutex_);
                      return static_cast<double>(report_.problems.size());
                    });
  metrics.add_gauge("directory_usage_ratio", "Share of the session table that is in use.", [this] {
    const std::scoped_lock lock(mutex_);
    return static_cast<double>(report_.entry_count) /
           static_cast<double>(std::max<uint64_t>(report_.capacity, 1));
  });
  if (is_supported) node.add_worker("feeds", [this](WorkerContext& context) { read_feeds(context); });
}

void FilterDirectory::set_config(const ScreeningConfig& config, uint32_t hold_s) {
  if (!config.directory.peers.empty()) {
    raise_file_limit();
    if (!is_supported_) log_info("an XDP filter screens no segment, so `peer` has no effect");
  }
  state_.flood.set_hold(hold_s * kSecondNs);
  state_.flood.set_rate(config.rate);
  const std::scoped_lock lock(mutex_);
  config_ = config.directory;
}

void FilterDirectory::read_feeds(WorkerContext& context) {
  constexpr int64_t kUpdateIntervalMs = 100;
  // Sleeping, instead of waking for each of the servers' messages, handles them in batches.
  constexpr int64_t kPollIntervalMs = 20;
  std::optional<FeedReader> reader;
  int64_t due_ms = 0;
  while (context.continue_running()) {
    if (get_monotonic_ms() >= due_ms) {
      std::unique_lock lock(mutex_);
      const directory::DirectoryConfig config = config_;
      lock.unlock();
      if (!reader && !config.peers.empty()) {
        context.run_blocking([&] {
          tables_ = std::make_unique<ScreeningTables>(config.size_mib, generate_random_key());
          reader.emplace(state_, *tables_);
        });
      }
      const int64_t now_ms = get_monotonic_ms();
      due_ms = now_ms + kUpdateIntervalMs;
      state_.tables = config.peers.empty() ? nullptr : tables_.get();
      if (reader) {
        reader->update_state(config.peers, watcher_.list_valid_keys(), now_ms);
        store_report(reader->make_report());
      }
    }
    if (reader && reader->handle_sockets()) continue;
    context.wait_for_input(std::span<const int>(),
                           (reader ? kPollIntervalMs : kUpdateIntervalMs) * kNanosecondsPerMillisecond);
  }
}

void FilterDirectory::store_report(FeedReport report) {
  if (const char* name = get_state_name(); std::exchange(logged_state_name_, name) != name) {
    log_info("the state of screening is {}{}{}", name, report.problems.empty() ? "" : "; ",
             report.problems.empty() ? "" : report.problems.front());
  }
  const std::scoped_lock lock(mutex_);
  report_ = std::move(report);
}

const char* FilterDirectory::get_state_name() const {
  const auto now_ns = static_cast<uint64_t>(get_monotonic_ns());
  if (!is_supported_) return "unsupported";
  if (!state_.may_screen(now_ns)) return "incomplete";
  return state_.is_screening(now_ns) ? "screening" : "ready";
}

nlohmann::json FilterDirectory::describe_screening() const {
  constexpr size_t kMaxProblemCount = 10;
  if (config_.peers.empty()) return nullptr;
  const std::scoped_lock lock(mutex_);
  const std::span problems(report_.problems.data(), std::min(report_.problems.size(), kMaxProblemCount));
  return {{"state", get_state_name()},
          {"entries", report_.entry_count},
          {"server_count", report_.server_count},
          {"unlisted_servers", report_.unlisted_servers},
          {"problems", problems}};
}

}  // namespace syntick
