// Attaches the steering program, and keeps its policies and routes in step with the host.
#pragma once

#include <deque>
#include <mutex>
#include <optional>

#include "base/event.hpp"
#include "keyring/reader.hpp"
#include "node/worker_context.hpp"
#include "server/host/container_host.hpp"
#include "server/loader/injector.hpp"
#include "server/loader/programs.hpp"
#include "server/self_test/bypass_monitor.hpp"
#include "server/self_test/self_test.hpp"
#include "server/service_table.hpp"
#include "server/syn/reply_routes.hpp"

namespace syntick::server {

class Supervisor {
 public:
  // Requires CAP_SYS_ADMIN.
  Supervisor(const std::vector<Interface>& interfaces, Programs& programs, const Injector& injector,
             const KeyReader& key_reader);

  // For any thread. If run() is at work, returns once `config` is in effect, or after 2 s.
  void set_config(std::shared_ptr<const ServiceConfig> config);
  // Returns after `syntick server detach`. The reset guard stays until `knows_peer_sessions()`.
  void run(WorkerContext& context, const std::function<bool()>& knows_peer_sessions);
  // For a second thread, which run() needs. It makes the calls that wait for the kernel's RTNL lock, so that
  // they delay no self-test.
  void follow_devices(WorkerContext& context);
  // For any thread.
  std::optional<std::string> get_problem() const;
  // For any thread.
  std::vector<Service> list_services_with_listener() const;

 private:
  // The result of check_devices().
  struct DeviceState {
    std::shared_ptr<const ServiceConfig> config{};  // whose routes are in place
    std::vector<DeviceReport> reports{};            // by interface
    Problems problems{};                            // if there are any, `reports` is incomplete

    bool operator==(const DeviceState&) const = default;
  };

  std::string format_interface_names() const;
  void repeat_check(WorkerContext& context, std::span<const int> descriptors,
                    const std::function<bool()>& run_check);
  // Copies one of the members that the mutex guards.
  auto load_shared(const auto& member) const {
    const std::scoped_lock lock(mutex_);
    return member;
  }
  void update_reset_guard(bool knows_peer_sessions);
  void check_devices();
  Problems check_host(const LiveKeys& keys);
  void publish_listeners(const HostReport& report);
  void publish_problems(const Problems& problems);

  std::vector<Interface> interfaces_;
  Programs& programs_;
  Event device_check_event_;
  Event host_check_event_;
  std::atomic<bool> has_keys_ = false;
  std::atomic<bool> is_attached_ = false;

  // Of follow_devices().
  const Injector& injector_;
  std::deque<DeviceInspector> inspectors_;
  ReplyRoutes reply_routes_;

  // Of run().
  KeyReader key_reader_;
  std::deque<SelfTest> self_tests_;
  ServicePublisher service_publisher_{injector_.get_name()};
  BypassMonitor bypass_monitor_;
  ServiceTable service_table_;
  bool has_added_guard_ = false;

  mutable std::mutex mutex_;
  std::shared_ptr<const ServiceConfig> config_;
  DeviceState device_state_;
  std::vector<Service> listening_services_;
  std::shared_ptr<const ServiceConfig> published_config_;  // the one that problem_ describes
  std::optional<std::string> problem_ = "the BPF programs are attached once the keyring has been read";
};

}  // namespace syntick::server
