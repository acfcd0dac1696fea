// Keeps a server's announcements in step with its application and its drain (docs/draining.md).
#pragma once

#include <functional>
#include <map>
#include <mutex>

#include "directory/directory.hpp"
#include "node/announcement_table.hpp"
#include "server/abi/drain.hpp"
#include "server/routing/route_rules.hpp"

namespace syntick::server {

class Announcer {
 public:
  // The services in which the self-test has found a listener, also behind REDIRECT or in a container. Another
  // thread calls it.
  using ServiceSource = std::function<std::vector<Service>()>;

  // Adds its worker and its status to `node`.
  Announcer(Node& node, DrainState& drain, directory::Directory& directory,
            ServiceSource list_tested_services);

  // `table_id` is 0 if another program announces this server. Any thread may call it.
  void set_config(uint32_t table_id, const ServiceSet& services);
  bool is_draining() const { return std::atomic_ref(drain_.is_draining).load() != 0; }

 private:
  struct Config {
    uint32_t table_id = 0;
    std::vector<Service> services;
  };
  struct AddressState {
    Address address;
    int64_t listener_time_ms;   // when it last had a listener, or became a service's
    bool is_announced = false;  // so that a route that another program deletes is restored
  };

  void run(WorkerContext& context);
  void update_host(bool is_draining, int64_t now_ms);
  void update_addresses(const Config& config, int64_t now_ms);
  // Returns the number of announced addresses.
  uint32_t update_routes(const Config& config, bool is_draining, int64_t now_ms);
  std::vector<Address> list_listening_addresses(const Config& config) const;
  void update_preparation(int64_t now_ms);
  void apply_decision(const RouteDecision& decision, const AnnouncementTable& table, AddressState& state);
  uint64_t count_sessions(std::span<const Address> addresses);
  void report_drain(const Config& config, int64_t now_ms);
  void store_error(const std::string& error);

  KeyringWatcher& watcher_;
  DrainState& drain_;
  directory::Directory& directory_;
  const ServiceSource list_tested_services_;
  const int64_t start_time_ms_ = get_boot_time_ms();

  std::vector<AddressState> addresses_;
  std::optional<int64_t> first_listener_time_ms_;
  bool is_prepared_ = false;
  int64_t session_count_time_ms_ = 0;  // spent in the last update
  std::atomic<uint32_t> announced_address_count_ = 0;

  mutable std::mutex mutex_;  // for all that follows
  Config config_;
  std::string error_;
};

}  // namespace syntick::server
