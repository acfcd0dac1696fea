// Finds the faults that only traffic shows: completions that become no connections, and connections whose
// packets the steering program does not see.
#pragma once

#include <array>
#include <optional>

#include "server/host_checks.hpp"
#include "server/programs.hpp"

namespace syntick::server {

class TrafficChecks {
 public:
  TrafficChecks(const Programs& programs, std::string interface_name);

  // Call about twice a second. `can_see_all` is false if the services' packets may rightly use another
  // interface.
  void add_findings(const ServiceSet& services, bool can_see_all, HostReport& report);

 private:
  struct ServiceState {
    Service service{};
    int64_t reload_ms = 0;       // when a reload put `service` at this index
    ServiceCounts counts{};      // `packets` is of the last search for unseen packets
    uint64_t failure_count = 0;  // since a completion last became a connection
    int64_t last_failure_ms = 0;
    int64_t bypass_end_ms = 0;  // until then, packets count as unseen
  };

  uint64_t get_count(uint32_t service_index, uint64_t ServiceCounts::* member) const;
  void reset_changed_services(const ServiceSet& services, int64_t now_ms);
  uint64_t count_failed_opens(uint32_t service_index, int64_t now_ms);
  void find_unseen_packets(const ServiceSet& services, int64_t now_ms);

  const Programs& programs_;
  std::string interface_name_;
  std::array<ServiceState, kMaxServices> states_{};
  std::optional<int64_t> last_search_ms_;
};

}  // namespace syntick::server
