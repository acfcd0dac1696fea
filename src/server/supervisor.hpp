// Attaches the steering program, and keeps its policies and routes in step with the host.
#pragma once

#include <mutex>
#include <optional>

#include "keyring/reader.hpp"
#include "node/worker_context.hpp"
#include "server/host/container_host.hpp"
#include "server/loader/injector.hpp"
#include "server/loader/programs.hpp"
#include "server/loader/redirect_map.hpp"
#include "server/self_test/bypass_monitor.hpp"
#include "server/self_test/self_test.hpp"
#include "server/syn/reply_routes.hpp"

namespace syntick::server {

// The settings of an earlier process's program, or null. Requires CAP_SYS_ADMIN.
std::unique_ptr<ServiceSettings> read_attached_settings(const Interface& interface);

class Supervisor {
 public:
  using PortsByService = std::map<std::string, std::vector<uint16_t>>;

  Supervisor(const Interface& interface, Programs& programs, const Injector& injector, SelfTest& self_test,
             BypassMonitor& bypass_monitor, const KeyReader& key_reader);

  // Before run(): unchanged services keep these policies until their first self-test, so that a restart
  // leaves no flood to Linux.
  void inherit_settings(const ServiceSettings& settings) { *settings_ = settings; }
  // For any thread. If run() is at work, returns once `config` is in effect, or after 2 s.
  void set_config(std::shared_ptr<const ServiceConfig> config);
  // Returns after `syntick server detach`.
  void run(WorkerContext& context);
  // For a second thread, which run() needs. It makes the calls that wait for the kernel's RTNL lock, so that
  // they delay no self-test.
  void follow_devices(WorkerContext& context);
  // For any thread.
  std::optional<std::string> get_problem() const;
  // For any thread. Of each port range, as its clients address it.
  PortsByService get_listening_ports() const;

 private:
  // The result of check_devices().
  struct DeviceState {
    std::shared_ptr<const ServiceConfig> config{};  // whose routes are in place
    DeviceReport report{};
    Problems problems{};  // if there are any, `report` is incomplete

    bool operator==(const DeviceState&) const = default;
  };

  struct RemovedService {
    Service service;
    Endpoint public_endpoint;
    MacAddress mac_address;
    Policy policy;
    int64_t slot;  // of its last cookies
  };

  void repeat_check(WorkerContext& context, std::span<const int> descriptors,
                    const std::function<bool()>& run_check);
  // Copies one of the members that the mutex guards.
  auto load_shared(const auto& member) const {
    const std::scoped_lock lock(mutex_);
    return member;
  }
  void check_devices();
  Problems check_host(const LiveKeys& keys);
  void test_services(HostReport& report, const LiveKeys& keys);
  void update_services(const std::shared_ptr<const ServiceConfig>& config, const HostReport& report,
                       const LiveKeys& keys);
  void add_removed_services(const ServiceSet& present);
  void update_policies(const HostReport& report);
  void publish_listening_ports(const HostReport& report);
  void publish_problems(const Problems& problems);

  Interface interface_;
  Programs& programs_;
  FileDescriptor device_check_event_;
  FileDescriptor host_check_event_;
  std::atomic<bool> has_keys_ = false;
  std::atomic<bool> is_attached_ = false;

  // Of follow_devices().
  const Injector& injector_;
  DeviceInspector inspector_;
  ReplyRoutes reply_routes_;

  // Of run().
  KeyReader key_reader_;
  SelfTest& self_test_;
  ServicePublisher service_publisher_{injector_.get_name()};
  RedirectMap redirect_map_{programs_.get_object()};
  BypassMonitor& bypass_monitor_;
  std::unique_ptr<ServiceSettings> settings_ = std::make_unique<ServiceSettings>();
  std::shared_ptr<const ServiceConfig> applied_config_;
  std::vector<RemovedService> removed_services_;

  mutable std::mutex mutex_;
  std::shared_ptr<const ServiceConfig> config_;
  DeviceState device_state_;
  PortsByService listening_ports_;
  std::shared_ptr<const ServiceConfig> published_config_;  // the one that problem_ describes
  std::optional<std::string> problem_ = "the BPF programs are attached once the keyring has been read";
};

}  // namespace syntick::server
