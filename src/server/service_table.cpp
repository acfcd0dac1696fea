#include "server/service_table.hpp"

#include <algorithm>

#include "base/services.hpp"

namespace syntick::server {
namespace {

Policy select_policy(const ServiceReport& service, const ServiceConfig& config) {
  const bool is_raised = service.policy == Policy::kIssueUnderFlood && config.is_always_issuing;
  return is_raised ? Policy::kIssueAlways : service.policy;
}

}  // namespace

ServiceTable::ServiceTable(Programs& programs, std::unique_ptr<ServiceSettings> old_settings)
    : programs_(programs),
      settings_(old_settings ? std::move(old_settings) : std::make_unique<ServiceSettings>()) {}

void ServiceTable::report_removed_services(const Interface& interface, const LiveKeys& keys,
                                           HostReport& report) const {
  if (removed_services_.empty()) return;
  const auto config = std::make_unique<ServiceConfig>();
  config->services = settings_->services;
  std::ranges::copy(settings_->public_endpoints, config->public_endpoints.begin());
  HostReport removed_report = inspect_host(interface, *config, report.devices, keys);
  for (ServiceReport& service : removed_report.services) {
    const auto removed = std::ranges::find(removed_services_, service.service, &RemovedService::service);
    if (removed == removed_services_.end()) continue;
    service.policy = std::min(service.policy, removed->policy);
    service.mac_address.reset();
    if (removed->mac_address != MacAddress{}) service.mac_address = removed->mac_address;
    report.services.push_back(service);
  }
}

void ServiceTable::update_services(const std::shared_ptr<const ServiceConfig>& config,
                                   const HostReport& report, const LiveKeys& keys,
                                   const std::function<bool(const Service&)>& may_divert) {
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
    const bool is_tested = old_service.overlaps(service.service) && !may_divert(service.service);
    Policy& policy = settings_->policies[service.index];
    policy = std::min(select_policy(service, *config),
                      is_tested ? std::max(policy, Policy::kAcceptOnly) : Policy::kAcceptOnly);
    settings_->mac_addresses[service.index] = service.mac_address.value_or(MacAddress{});
  }
  config->copy_services(*settings_);
  add_removed_services(config->services);
  programs_.set_services(*settings_);
}

// Forgets the ports that a present service has, which includes those that were not removed.
void ServiceTable::add_removed_services(const ServiceSet& present) {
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

void ServiceTable::update_policies(const HostReport& report) {
  bool has_changed = false;
  std::map<uint32_t, Endpoint> redirects;
  for (const ServiceReport& service : report.services) {
    for (const auto& [port, listener] : service.redirects)
      redirects[make_redirect_key(service.index, port)] = listener;
    const Policy policy = select_policy(service, *applied_config_);
    const MacAddress mac_address = service.mac_address.value_or(MacAddress{});
    has_changed |= std::exchange(settings_->policies[service.index], policy) != policy;
    has_changed |= std::exchange(settings_->mac_addresses[service.index], mac_address) != mac_address;
  }
  programs_.set_redirects(redirects);
  if (has_changed) programs_.set_services(*settings_);
}

}  // namespace syntick::server
