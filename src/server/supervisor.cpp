#include "server/supervisor.hpp"

#include <fmt/format.h>
#include <sys/eventfd.h>

#include "base/log.hpp"
#include "base/system_call.hpp"

namespace syntick::server {
namespace {

constexpr int64_t kPollIntervalNs = 10 * kNanosecondsPerMillisecond;
constexpr int64_t kCheckIntervalNs = 500 * kNanosecondsPerMillisecond;
// In milliseconds. A ruleset or a routing table that changes all the time may take a tenth of a core.
constexpr RateLimit kCheckTimeLimit{100, 20'000};

}  // namespace

Supervisor::Supervisor(const Interface& interface, Programs& programs, const Injector& injector,
                       BypassMonitor& bypass_monitor, const KeyReader& key_reader)
    : interface_(interface),
      programs_(programs),
      injector_(injector),
      key_reader_(key_reader),
      inspector_(interface),
      bypass_monitor_(bypass_monitor),
      reply_routes_(programs.get_object(), interface.index),
      config_event_(check_system_call(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "cannot create an eventfd")) {}

void Supervisor::set_config(std::shared_ptr<const ServiceConfig> config) {
  std::unique_lock lock(mutex_);
  config_ = std::move(config);
  eventfd_write(config_event_.get(), 1);
  // /status must not list a service early: operators then let the filters answer for it.
  for (int waited_ms = 0; waited_ms < 2000 && published_config_ && published_config_ != config_;
       ++waited_ms) {
    lock.unlock();
    sleep_ms(1);
    lock.lock();
  }
}

std::shared_ptr<const ServiceConfig> Supervisor::get_config() const {
  const std::scoped_lock lock(mutex_);
  return config_;
}

std::optional<std::string> Supervisor::get_problem() const {
  const std::scoped_lock lock(mutex_);
  return problem_;
}

// Until the node has keys and policies, the interface keeps what it has: stock Linux, or the previous
// program.
void Supervisor::run(WorkerContext& context) {
  bool is_attached = false;
  TokenBucket check_time_bucket;
  while (context.continue_running()) {
    if (std::atomic_ref(programs_.get_state().is_detached).load() != 0) {
      log_info("detached from interface {}", interface_.name);
      return;
    }
    const LiveKeys& keys = key_reader_.get_live_keys(get_unix_time_ms());
    const bool may_check = check_time_bucket.take_tokens(kCheckTimeLimit, get_boot_time_ms(), 0) ||
                           get_config() != applied_config_;
    if ((!is_attached && keys.count == 0) || !may_check) {
      context.wait_for_input(std::span<const int>(), kPollIntervalNs);
      continue;
    }
    require_same_interface();
    const int64_t start_ms = get_boot_time_ms();
    Problems problems = update_settings(keys, context);
    check_time_bucket.take_tokens(kCheckTimeLimit, start_ms, get_boot_time_ms() - start_ms);
    if (has_policies_ && !std::exchange(is_attached, true)) {
      require_no_problems(check_mtu(interface_, keys));
      programs_.attach_steering();
      log_info("attached to interface {}", interface_.name);
    }
    try {
      if (is_attached && !programs_.keep_steering_first()) {
        problems = {fmt::format("the tcx program was removed from interface {}; restart the process",
                                interface_.name)};
      }
    } catch (const std::system_error& error) {
      problems.emplace_back(error.what());
    }
    publish_problems(problems);
    // Merges a burst of changes. A failed check may also have left its notifications unread.
    context.wait_for_input(std::span<const int>(), kPollIntervalNs);
    context.wait_for_input(
        std::array{inspector_.get_descriptor(), reply_routes_.get_descriptor(), config_event_.get()},
        kCheckIntervalNs);
  }
}

// All state ended with the old device, and loading the programs again needs a new process's capabilities.
void Supervisor::require_same_interface() const {
  const uint32_t index = if_nametoindex(interface_.name.c_str());
  if (index == 0 || index == interface_.index) return;
  throw std::runtime_error(fmt::format("interface {} was recreated; restart the process", interface_.name));
}

// Linux would reset the handshakes that hold this server's cookies, so they get time to complete. Their SYNs
// arrived before the host changed. Behind a filter the server issues none, and a new rule applies at once.
Policy Supervisor::defer_stock_policy(uint32_t service_index, Policy policy, bool has_issued_cookie) {
  constexpr int64_t kCompletionTimeMs = 1000;
  const int64_t now_ms = get_boot_time_ms();
  int64_t& deadline_ms = accept_deadlines_ms_[service_index];
  if (has_issued_cookie && settings_->policies[service_index] >= Policy::kIssueUnderFlood) {
    deadline_ms = now_ms + kCompletionTimeMs;
  }
  return policy == Policy::kStock && now_ms < deadline_ms ? Policy::kAcceptOnly : policy;
}

// If a check fails, the policies stay as they were: at first, Policy::kStock.
Problems Supervisor::update_settings(const LiveKeys& keys, WorkerContext& context) {
  eventfd_t event_count = 0;
  eventfd_read(config_event_.get(), &event_count);
  const std::shared_ptr<const ServiceConfig> config = get_config();
  bool has_changed = std::exchange(applied_config_, config) != config;
  if (has_changed) {
    for (uint32_t index = 0; index < kMaxServices; ++index) {
      if (settings_->services.services[index] != config->services.services[index]) {
        settings_->policies[index] = Policy::kStock;
        accept_deadlines_ms_[index] = 0;
      }
    }
    settings_->services = config->services;
    std::ranges::copy(config->public_endpoints, settings_->public_endpoints);
  }
  Problems problems;
  try {
    injector_.set_device_up();
    const auto report_progress = [&] { static_cast<void>(context.continue_running()); };  // for the watchdog
    reply_routes_.update_routes(config->services, report_progress);
    HostReport report = inspector_.inspect_host(config->services, keys, report_progress);
    bypass_monitor_.add_problems(config->services, report);
    const uint64_t issued_count = programs_.sum_counts([](CpuCounts& counts) -> auto& {
      return counts.outcomes[static_cast<uint32_t>(Outcome::kSynAnswered)];
    });
    const bool has_issued_cookie = std::exchange(issued_count_, issued_count) != issued_count;
    for (const ServiceReport& service : report.services) {
      const bool is_raised = service.policy == Policy::kIssueUnderFlood && config->is_always_issuing;
      const Policy policy = defer_stock_policy(
          service.index, is_raised ? Policy::kIssueAlways : service.policy, has_issued_cookie);
      has_changed |= std::exchange(settings_->policies[service.index], policy) != policy;
    }
    problems = report.list_all_problems();
    has_policies_ = true;
  } catch (const std::system_error& error) {
    problems = {error.what()};
  }
  if (has_changed) programs_.set_services(*settings_);
  return problems;
}

void Supervisor::publish_problems(const Problems& problems) {
  const std::scoped_lock lock(mutex_);
  published_config_ = applied_config_;
  problem_ = problems.empty() ? std::nullopt : std::optional(fmt::to_string(fmt::join(problems, "; ")));
}

}  // namespace syntick::server
