#include "server/supervisor.hpp"

#include <fmt/format.h>
#include <net/if.h>

#include "base/log.hpp"
#include "base/services.hpp"
#include "server/routing/reset_guard.hpp"

namespace syntick::server {
namespace {

constexpr int64_t kPollIntervalNs = 10 * kNanosecondsPerMillisecond;
constexpr int64_t kCheckIntervalNs = 500 * kNanosecondsPerMillisecond;
// In milliseconds. A host that changes all the time may take a tenth of a core in each thread.
constexpr RateLimit kCheckTimeLimit{100, 20'000};

}  // namespace

Supervisor::Supervisor(const std::vector<Interface>& interfaces, Programs& programs, const Injector& injector,
                       const KeyReader& key_reader)
    : interfaces_(interfaces),
      programs_(programs),
      injector_(injector),
      reply_routes_(programs.get_object(), interfaces.front().index),
      key_reader_(key_reader),
      bypass_monitor_(interfaces.front(), programs.get_interface_table()),
      service_table_(programs, read_attached_services(interfaces)) {
  for (const Interface& interface : interfaces) {
    inspectors_.emplace_back(interface);
    self_tests_.emplace_back(interface, programs, injector);
  }
}

std::string Supervisor::format_interface_names() const {
  std::vector<std::string> names;
  for (const Interface& interface : interfaces_) names.push_back(interface.name);
  return fmt::to_string(fmt::join(names, ", "));
}

void Supervisor::set_config(std::shared_ptr<const ServiceConfig> config) {
  std::unique_lock lock(mutex_);
  config_ = std::move(config);
  device_check_event_.set_event();
  // /status must not list a service early: operators then let the filters answer for it.
  for (int waited_ms = 0; waited_ms < 2000 && published_config_ && published_config_ != config_;
       ++waited_ms) {
    lock.unlock();
    sleep_ms(1);
    lock.lock();
  }
}

std::optional<std::string> Supervisor::get_problem() const { return load_shared(problem_); }

void Supervisor::run(WorkerContext& context, const std::function<bool()>& knows_peer_sessions) {
  const auto is_detached = [&] { return std::atomic_ref(programs_.get_state().is_detached).load() != 0; };
  // Until the node has keys and routes, the interface keeps what it has: stock Linux, or the previous
  // program.
  while (context.continue_running() && !is_detached() && !load_shared(device_state_.config)) {
    if (key_reader_.get_live_keys(get_unix_time_ms()).count != 0) has_keys_ = true;
    context.wait_for_timeout(kPollIntervalNs);
  }
  repeat_check(context, std::array{host_check_event_.get_descriptor(), self_tests_.front().get_descriptor()},
               [&] {
                 if (is_detached()) return false;
                 update_reset_guard(knows_peer_sessions());
                 for (const Interface& interface : interfaces_) require_same_interface(interface);
                 publish_problems(check_host(key_reader_.get_live_keys(get_unix_time_ms())));
                 return true;
               });
  if (is_detached()) log_info("detached from interface {}", format_interface_names());
}

// A new device gets the program only from the next process, so the guard must precede it.
void Supervisor::update_reset_guard(bool knows_peer_sessions) try {
  if (std::ranges::any_of(interfaces_, [](const Interface& interface) {
        return if_nametoindex(interface.name.c_str()) != interface.index;
      })) {
    has_added_guard_ = has_added_guard_ || add_reset_guard(load_shared(config_)->services);
  } else if (is_attached_ && knows_peer_sessions) {
    delete_reset_guard();  // each time, because a saved ruleset may restore it
    has_added_guard_ = false;
  }
} catch (const std::system_error& error) {
  log_warning("{}", error.what());
}

void Supervisor::follow_devices(WorkerContext& context) {
  while (context.continue_running() && !has_keys_) context.wait_for_timeout(kPollIntervalNs);
  repeat_check(context, std::array{reply_routes_.get_descriptor(), device_check_event_.get_descriptor()},
               [&] {
                 check_devices();
                 return true;
               });
}

// Calls `run_check` periodically and when one of `descriptors` is readable, until it returns false.
void Supervisor::repeat_check(WorkerContext& context, std::span<const int> descriptors,
                              const std::function<bool()>& run_check) {
  TokenBucket check_time_bucket;
  while (context.continue_running()) {
    const int64_t start_ms = get_boot_time_ms();
    const bool may_check = check_time_bucket.take_tokens(kCheckTimeLimit, start_ms, 0) ||
                           load_shared(config_) != load_shared(published_config_);
    bool should_continue = true;
    // The checks wait for kernel locks that other processes may hold.
    if (may_check) context.run_blocking([&] { should_continue = run_check(); });
    if (!should_continue) return;
    check_time_bucket.take_tokens(kCheckTimeLimit, start_ms, get_boot_time_ms() - start_ms);
    // Merges a burst of changes. A failed check may also have left its notifications unread.
    context.wait_for_timeout(kPollIntervalNs);
    if (may_check) context.wait_for_input(descriptors, kCheckIntervalNs);
  }
}

void Supervisor::check_devices() {
  device_check_event_.wait_for_event(0);
  DeviceState state{.config = load_shared(config_)};
  bool has_new_routes = false;
  try {
    injector_.set_device_up();
    has_new_routes = reply_routes_.update_routes(state.config->services);
    programs_.observe_replies(reply_routes_.get_interface_indexes());
    for (size_t position = 0; position < interfaces_.size(); ++position) {
      const Interface& interface = interfaces_[position];
      state.reports.push_back(
          inspectors_[position].inspect_devices(*state.config, get_problem().has_value()));
      if (is_attached_ && !programs_.keep_steering_first(interface)) {
        state.problems.push_back(fmt::format(
            "the tcx program was removed from interface {}; restart the process", interface.name));
      }
    }
  } catch (const std::system_error& error) {
    state.problems = {error.what()};
  }
  const std::scoped_lock lock(mutex_);
  if (std::exchange(device_state_, state) != state || has_new_routes) host_check_event_.set_event();
}

// If a check cannot be made, the policies stay as they were.
Problems Supervisor::check_host(const LiveKeys& keys) try {
  host_check_event_.wait_for_event(0);
  const auto [config, devices, device_problems] = load_shared(device_state_);
  if (!device_problems.empty()) return device_problems;
  std::vector<HostReport> reports;
  for (size_t position = 0; position < interfaces_.size(); ++position)
    reports.push_back(inspect_host(interfaces_[position], *config, devices[position], keys));
  programs_.set_host_namespace(
      std::ranges::max(devices, {}, &DeviceReport::host_namespace_id).host_namespace_id);
  const size_t present_count = reports.front().services.size();
  service_table_.update_services(
      config, merge_reports(interfaces_, reports), keys,
      [&](const Service& service) { return self_tests_.front().may_divert(service); });
  programs_.get_netfilter().begin_check();
  if (!is_attached_) {
    programs_.attach_steering();
    is_attached_ = true;
    log_info("attached to interface {}", format_interface_names());
  }
  for (size_t position = 0; position < interfaces_.size(); ++position) {
    service_table_.report_removed_services(interfaces_[position], keys, reports[position]);
    self_tests_[position].add_problems(reports[position], keys);
  }
  HostReport report = merge_reports(interfaces_, reports);
  service_table_.update_policies(report);
  programs_.get_netfilter().finish_check(std::ranges::all_of(self_tests_, &SelfTest::has_final_results));
  report.services.resize(present_count);  // a removed service's problems are not reported
  bypass_monitor_.add_problems(config->services, keys, report);
  service_publisher_.publish_services(report.services);
  publish_listeners(report);
  return report.list_all_problems();
} catch (const std::system_error& error) {
  return {error.what()};
}

void Supervisor::publish_listeners(const HostReport& report) {
  const std::scoped_lock lock(mutex_);
  listening_services_.clear();
  for (const ServiceReport& service : report.services) {
    if (service.has_listener) listening_services_.push_back(service.service);
  }
}

std::vector<Service> Supervisor::list_services_with_listener() const {
  return load_shared(listening_services_);
}

void Supervisor::publish_problems(const Problems& problems) {
  const std::scoped_lock lock(mutex_);
  published_config_ = service_table_.get_config();
  if (!problem_ && !problems.empty()) device_check_event_.set_event();  // to find the causes
  problem_ = problems.empty() ? std::nullopt : std::optional(fmt::to_string(fmt::join(problems, "; ")));
}

}  // namespace syntick::server
