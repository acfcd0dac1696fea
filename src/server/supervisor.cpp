#include "server/supervisor.hpp"

#include <fmt/format.h>
#include <sys/eventfd.h>

#include "base/log.hpp"
#include "base/system_call.hpp"

namespace syntick::kernel {
namespace {

constexpr int64_t kKeyPollIntervalNs = 10 * kNanosecondsPerMillisecond;
constexpr int64_t kCheckIntervalNs = 500 * kNanosecondsPerMillisecond;

}  // namespace

Supervisor::Supervisor(const Interface& interface, Programs& programs, const Injector& injector,
                       const KeyReader& key_reader)
    : interface_(interface),
      programs_(programs),
      injector_(injector),
      key_reader_(key_reader),
      inspector_(interface),
      traffic_checks_(programs, interface.name),
      reply_routes_(programs.get_route_map()),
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

std::optional<std::string> Supervisor::get_problem() const {
  const std::scoped_lock lock(mutex_);
  return problem_;
}

// Until the node has keys the interface keeps what it has: stock Linux, or the previous program.
void Supervisor::run(WorkerContext& context) {
  bool is_attached = false;
  while (context.continue_running()) {
    if (std::atomic_ref(programs_.get_state().is_detached).load() != 0) {
      log_info("detached from interface {}", interface_.name);
      return;
    }
    const LiveKeys& keys = key_reader_.get_live_keys(get_unix_time_ms());
    if (!is_attached && keys.count == 0) {
      context.wait_for_input(std::span<const int>(), kKeyPollIntervalNs);
      continue;
    }
    const int64_t start_ns = get_monotonic_ns();
    Problems problems = update_settings(keys);
    const int64_t duration_ns = get_monotonic_ns() - start_ns;
    if (!std::exchange(is_attached, true)) {
      require_no_problems(check_mtu(interface_, keys));
      programs_.attach_steering();
      log_info("attached to interface {}", interface_.name);
    }
    try {
      if (!programs_.keep_steering_first()) {
        problems = {fmt::format("the tcx program was removed from interface {}; restart the process",
                                interface_.name)};
      }
    } catch (const std::system_error& error) {
      problems.emplace_back(error.what());
    }
    publish_problems(problems);
    // A ruleset or a routing table that changes all the time may take a tenth of a core.
    context.wait_for_input(config_event_.get(), 9 * duration_ns);
    context.wait_for_input(
        std::array{inspector_.get_descriptor(), reply_routes_.get_descriptor(), config_event_.get()},
        kCheckIntervalNs);
  }
}

// If a check fails, the policies stay as they were: at first, Policy::kStock.
Problems Supervisor::update_settings(const LiveKeys& keys) {
  eventfd_t event_count = 0;
  eventfd_read(config_event_.get(), &event_count);
  const std::shared_ptr<const ServiceConfig> config = [&] {
    const std::scoped_lock lock(mutex_);
    return config_;
  }();
  bool has_changed = std::exchange(applied_config_, config) != config;
  if (has_changed) {
    for (uint32_t index = 0; index < kMaxServices; ++index) {
      if (settings_->services.services[index] != config->services.services[index]) {
        settings_->policies[index] = Policy::kStock;
      }
    }
    settings_->services = config->services;
    std::ranges::copy(config->public_endpoints, settings_->public_endpoints);
  }
  Problems problems;
  try {
    injector_.set_device_up();
    reply_routes_.update_routes(config->services);
    HostReport report = inspector_.inspect_host(config->services, keys);
    traffic_checks_.add_findings(config->services, !injector_.has_sibling(), report);
    for (const ServiceReport& service : report.services) {
      const bool is_raised = service.policy == Policy::kIssueUnderFlood && config->is_always_issuing;
      const Policy policy = is_raised ? Policy::kIssueAlways : service.policy;
      has_changed |= std::exchange(settings_->policies[service.index], policy) != policy;
    }
    problems = report.list_all_problems();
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

}  // namespace syntick::kernel
