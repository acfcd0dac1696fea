#include "server/supervisor.hpp"

#include <fmt/format.h>
#include <sys/eventfd.h>

#include "base/log.hpp"
#include "base/services.hpp"
#include "base/system_call.hpp"

namespace syntick::server {
namespace {

constexpr int64_t kPollIntervalNs = 10 * kNanosecondsPerMillisecond;
constexpr int64_t kCheckIntervalNs = 500 * kNanosecondsPerMillisecond;
// In milliseconds. A host that changes all the time may take a tenth of a core in each thread.
constexpr RateLimit kCheckTimeLimit{100, 20'000};

FileDescriptor create_event() {
  return FileDescriptor(
      check_system_call(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "cannot create an eventfd"));
}

void clear_event(const FileDescriptor& event) {
  eventfd_t count = 0;
  eventfd_read(event.get(), &count);
}

}  // namespace

std::unique_ptr<ServiceSettings> read_attached_settings(const Interface& interface) {
  const std::shared_ptr<const Settings> settings = map_attached_settings(interface.index);
  if (!settings) return nullptr;
  return std::make_unique<ServiceSettings>(settings->service_settings[settings->service_version % 2]);
}

Supervisor::Supervisor(const Interface& interface, Programs& programs, const Injector& injector,
                       SelfTest& self_test, BypassMonitor& bypass_monitor, const KeyReader& key_reader)
    : interface_(interface),
      programs_(programs),
      device_check_event_(create_event()),
      host_check_event_(create_event()),
      injector_(injector),
      inspector_(interface),
      reply_routes_(programs.get_object(), interface.index),
      key_reader_(key_reader),
      self_test_(self_test),
      bypass_monitor_(bypass_monitor) {}

void Supervisor::set_config(std::shared_ptr<const ServiceConfig> config) {
  std::unique_lock lock(mutex_);
  config_ = std::move(config);
  eventfd_write(device_check_event_.get(), 1);
  // /status must not list a service early: operators then let the filters answer for it.
  for (int waited_ms = 0; waited_ms < 2000 && published_config_ && published_config_ != config_;
       ++waited_ms) {
    lock.unlock();
    sleep_ms(1);
    lock.lock();
  }
}

std::optional<std::string> Supervisor::get_problem() const { return load_shared(problem_); }

void Supervisor::run(WorkerContext& context) {
  const auto is_detached = [&] { return std::atomic_ref(programs_.get_state().is_detached).load() != 0; };
  // Until the node has keys and routes, the interface keeps what it has: stock Linux, or the previous
  // program.
  while (context.continue_running() && !is_detached() && !load_shared(device_state_.config)) {
    if (key_reader_.get_live_keys(get_unix_time_ms()).count != 0) has_keys_ = true;
    context.wait_for_input(std::span<const int>(), kPollIntervalNs);
  }
  repeat_check(context, std::array{host_check_event_.get(), self_test_.get_descriptor()}, [&] {
    if (is_detached()) return false;
    require_same_interface(interface_);
    publish_problems(check_host(key_reader_.get_live_keys(get_unix_time_ms())));
    return true;
  });
  if (is_detached()) log_info("detached from interface {}", interface_.name);
}

void Supervisor::follow_devices(WorkerContext& context) {
  while (context.continue_running() && !has_keys_)
    context.wait_for_input(std::span<const int>(), kPollIntervalNs);
  repeat_check(context, std::array{reply_routes_.get_descriptor(), device_check_event_.get()}, [&] {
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
    context.wait_for_input(std::span<const int>(), kPollIntervalNs);
    if (may_check) context.wait_for_input(descriptors, kCheckIntervalNs);
  }
}

void Supervisor::check_devices() {
  clear_event(device_check_event_);
  DeviceState state{.config = load_shared(config_)};
  bool has_new_routes = false;
  try {
    injector_.set_device_up();
    has_new_routes = reply_routes_.update_routes(state.config->services);
    programs_.observe_replies(reply_routes_.get_interface_indexes());
    state.report = inspector_.inspect_devices(*state.config, get_problem().has_value());
    if (is_attached_ && !programs_.keep_steering_first()) {
      state.problems = {
          fmt::format("the tcx program was removed from interface {}; restart the process", interface_.name)};
    }
  } catch (const std::system_error& error) {
    state.problems = {error.what()};
  }
  const std::scoped_lock lock(mutex_);
  if (std::exchange(device_state_, state) != state || has_new_routes)
    eventfd_write(host_check_event_.get(), 1);
}

// If a check cannot be made, the policies stay as they were.
Problems Supervisor::check_host(const LiveKeys& keys) try {
  clear_event(host_check_event_);
  const auto [config, devices, device_problems] = load_shared(device_state_);
  if (!device_problems.empty()) return device_problems;
  HostReport report = inspect_host(interface_, *config, devices, keys);
  programs_.set_host_namespace(devices.host_namespace_id);
  update_services(config, report, keys);
  if (!is_attached_) {
    programs_.attach_steering();
    is_attached_ = true;
    log_info("attached to interface {}", interface_.name);
  }
  test_services(report, keys);
  bypass_monitor_.add_problems(config->services, keys, report);
  update_policies(report);
  service_publisher_.publish_services(report.nat_services);
  publish_listening_ports(report);
  return report.list_all_problems();
} catch (const std::system_error& error) {
  return {error.what()};
}

// A removed service is tested too, because the host may begin to forward it. Its problems are not reported.
void Supervisor::test_services(HostReport& report, const LiveKeys& keys) {
  const auto run_self_test = [&] {
    self_test_.add_problems(report, keys);
    redirect_map_.store_redirects(report.services);
  };
  if (removed_services_.empty()) return run_self_test();
  const auto config = std::make_unique<ServiceConfig>();
  config->services = settings_->services;
  std::ranges::copy(settings_->public_endpoints, config->public_endpoints.begin());
  const auto present_count = std::ssize(report.services);
  HostReport removed_report = inspect_host(interface_, *config, report.devices, keys);
  for (ServiceReport& service : removed_report.services) {
    const auto removed = std::ranges::find(removed_services_, service.service, &RemovedService::service);
    if (removed == removed_services_.end()) continue;
    service.policy = std::min(service.policy, removed->policy);
    service.mac_address.reset();
    if (removed->mac_address != MacAddress{}) service.mac_address = removed->mac_address;
    report.services.push_back(service);
  }
  run_self_test();
  removed_report.services.assign(report.services.begin() + present_count, report.services.end());
  report.services.erase(report.services.begin() + present_count, report.services.end());
  update_policies(removed_report);
}

// A new service accepts cookies at once, since a filter may be answering for it, and issues them only after
// its self-test. A removed one issues none, and accepts those in flight until their slot has expired.
void Supervisor::update_services(const std::shared_ptr<const ServiceConfig>& config, const HostReport& report,
                                 const LiveKeys& keys) {
  const bool has_expired_service =
      std::erase_if(removed_services_, [&](const RemovedService& removed) {
        return keys.count != 0 &&
               std::ranges::count(keys.keys, keys.keys + keys.count, removed.slot, &SlotKey::slot) == 0;
      }) != 0;
  const std::shared_ptr<const ServiceConfig> old_config = std::exchange(applied_config_, config);
  if (old_config == config && !has_expired_service) return;
  if (old_config != config) {
    // At a start, these are the attached program's, including those that it had removed.
    const ServiceSet& old_services = old_config ? old_config->services : settings_->services;
    for (const Service& service : list_services(old_services)) {
      const uint8_t index = old_services.find_service(service.address, service.first_port).index;
      removed_services_.push_back(
          {service, settings_->public_endpoints[index], settings_->mac_addresses[index],
           std::min(settings_->policies[index], Policy::kAcceptOnly), keys.keys[0].slot});
    }
  }
  for (const ServiceReport& service : report.services) {
    const Service& old_service = settings_->services.services[service.index];
    if (old_service == service.service) continue;
    // A changed range stays protected, unless the rules may treat its new ports differently.
    const bool is_tested = old_service.overlaps(service.service) && !self_test_.may_divert(service.service);
    Policy& policy = settings_->policies[service.index];
    policy =
        std::min(service.policy, is_tested ? std::max(policy, Policy::kAcceptOnly) : Policy::kAcceptOnly);
    settings_->mac_addresses[service.index] = service.mac_address.value_or(MacAddress{});
  }
  config->copy_services(*settings_);
  add_removed_services(config->services);
  programs_.set_services(*settings_);
}

// Forgets the ports that a present service has, which includes those that were not removed.
void Supervisor::add_removed_services(const ServiceSet& present) {
  std::vector<Service> services = list_services(present);
  std::vector<RemovedService> pending = std::exchange(removed_services_, {});
  while (!pending.empty() && services.size() < kMaxServices) {
    RemovedService removed = pending.back();
    pending.pop_back();
    Service& range = removed.service;
    const auto other =
        std::ranges::find_if(services, [&](const Service& service) { return service.overlaps(range); });
    if (other == services.end()) {
      services.push_back(range);
      removed_services_.push_back(removed);
      continue;
    }
    if (range.first_port < other->first_port)
      pending.emplace_back(removed).service.last_port = other->first_port - 1;
    if (range.last_port > other->last_port) {
      removed.public_endpoint.port += other->last_port + 1 - range.first_port;
      range.first_port = other->last_port + 1;
      pending.push_back(removed);
    }
  }
  if (removed_services_.empty()) return;
  settings_->services = make_service_set(services, &present);
  for (const RemovedService& removed : removed_services_) {
    const uint8_t index =
        settings_->services.find_service(removed.service.address, removed.service.first_port).index;
    settings_->public_endpoints[index] = removed.public_endpoint;
    settings_->mac_addresses[index] = removed.mac_address;
    settings_->policies[index] = removed.policy;
  }
}

void Supervisor::update_policies(const HostReport& report) {
  bool has_changed = false;
  for (const ServiceReport& service : report.services) {
    const bool is_raised = service.policy == Policy::kIssueUnderFlood && applied_config_->is_always_issuing;
    const Policy policy = is_raised ? Policy::kIssueAlways : service.policy;
    const MacAddress mac_address = service.mac_address.value_or(MacAddress{});
    has_changed |= std::exchange(settings_->policies[service.index], policy) != policy;
    has_changed |= std::exchange(settings_->mac_addresses[service.index], mac_address) != mac_address;
  }
  if (has_changed) programs_.set_services(*settings_);
}

void Supervisor::publish_listening_ports(const HostReport& report) {
  PortsByService ports_by_service;
  for (const ServiceReport& service : report.services) {
    if (service.service.first_port == service.service.last_port) continue;
    const auto to_public_port = [&](uint16_t port) {
      return static_cast<uint16_t>(service.public_endpoint.port + port - service.service.first_port);
    };
    const std::string name = format_service({service.public_endpoint.address, service.public_endpoint.port,
                                             to_public_port(service.service.last_port)});
    std::ranges::transform(self_test_.list_listening_ports(service),
                           std::back_inserter(ports_by_service[name]), to_public_port);
  }
  const std::scoped_lock lock(mutex_);
  listening_ports_ = std::move(ports_by_service);
}

Supervisor::PortsByService Supervisor::get_listening_ports() const { return load_shared(listening_ports_); }

void Supervisor::publish_problems(const Problems& problems) {
  const std::scoped_lock lock(mutex_);
  published_config_ = applied_config_;
  if (!problem_ && !problems.empty()) eventfd_write(device_check_event_.get(), 1);  // to find the obstacles
  problem_ = problems.empty() ? std::nullopt : std::optional(fmt::to_string(fmt::join(problems, "; ")));
}

}  // namespace syntick::server
