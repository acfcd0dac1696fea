// The services and policies that the BPF programs have. A new service accepts cookies at once, since a filter
// may be answering for it, and issues them only after its self-test. A removed one issues none, and accepts
// those in flight until their slot has expired.
#pragma once

#include "server/host/requirements.hpp"
#include "server/loader/programs.hpp"

namespace syntick::server {

class ServiceTable {
 public:
  // Unchanged services keep the policies of `old_settings`, if there are any, until their first self-test, so
  // that a restart leaves no flood to Linux.
  ServiceTable(Programs& programs, std::unique_ptr<ServiceSettings> old_settings);

  // `report` is of `config`. `may_divert` says whether the rules may treat a range's ports differently.
  void update_services(const std::shared_ptr<const ServiceConfig>& config, const HostReport& report,
                       const LiveKeys& keys, const std::function<bool(const Service&)>& may_divert);
  // Appends the removed services, which are tested too, because the host may begin to forward one.
  void report_removed_services(const Interface& interface, const LiveKeys& keys, HostReport& report) const;
  void update_policies(const HostReport& report);

  const std::shared_ptr<const ServiceConfig>& get_config() const { return applied_config_; }

 private:
  struct RemovedService {
    Service service;
    Endpoint public_endpoint;
    MacAddress mac_address;
    Policy policy;
    int64_t slot;  // of its last cookies
  };

  void add_removed_services(const ServiceSet& present);

  Programs& programs_;
  std::unique_ptr<ServiceSettings> settings_;
  std::shared_ptr<const ServiceConfig> applied_config_;
  std::vector<RemovedService> removed_services_;
};

}  // namespace syntick::server
