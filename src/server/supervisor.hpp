// Attaches the steering program, and keeps its policies and routes in step with the host.
#pragma once

#include <mutex>
#include <optional>

#include "keyring/reader.hpp"
#include "node/worker_context.hpp"
#include "server/bypass_monitor.hpp"
#include "server/injector.hpp"
#include "server/programs.hpp"
#include "server/reply_routes.hpp"
#include "server/self_test/self_test.hpp"

namespace syntick::server {

// The settings of an earlier process's program, or null. Requires CAP_SYS_ADMIN.
std::unique_ptr<ServiceSettings> read_attached_settings(const Interface& interface);

class Supervisor {
 public:
  Supervisor(const Interface& interface, Programs& programs, const Injector& injector, SelfTest& self_test,
             BypassMonitor& bypass_monitor, const KeyReader& key_reader);

  // Before run(): unchanged services keep these policies until their first self-test, so that a restart
  // leaves no flood to Linux.
  void inherit_settings(const ServiceSettings& settings) { *settings_ = settings; }
  // For any thread. If run() is at work, returns once `config` is in effect, or after 2 s.
  void set_config(std::shared_ptr<const ServiceConfig> config);
  // Returns after `syntick server detach`.
  void run(WorkerContext& context);
  // For any thread.
  std::optional<std::string> get_problem() const;

 private:
  std::shared_ptr<const ServiceConfig> get_config() const;
  Problems check_host(const LiveKeys& keys);
  void update_services(const std::shared_ptr<const ServiceConfig>& config, const HostReport& report);
  void update_policies(const HostReport& report);
  void require_same_interface() const;
  void publish_problems(const Problems& problems);

  Interface interface_;
  Programs& programs_;
  const Injector& injector_;
  KeyReader key_reader_;
  HostInspector inspector_;
  SelfTest& self_test_;
  BypassMonitor& bypass_monitor_;
  ReplyRoutes reply_routes_;
  FileDescriptor config_event_;
  std::unique_ptr<ServiceSettings> settings_ = std::make_unique<ServiceSettings>();
  std::shared_ptr<const ServiceConfig> applied_config_;
  bool is_attached_ = false;

  mutable std::mutex mutex_;
  std::shared_ptr<const ServiceConfig> config_;
  std::shared_ptr<const ServiceConfig> published_config_;  // the one that problem_ describes
  std::optional<std::string> problem_ = "the BPF programs are attached once the keyring has been read";
};

}  // namespace syntick::server
