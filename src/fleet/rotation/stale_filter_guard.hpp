// During an emergency rotation, takes out of the path each filter that still lacks the new key after the
// servers have it: the servers would refuse all of its cookies. A silent filter may issue them too.
#pragma once

#include <optional>
#include <set>

#include "fleet/nodes/node_report.hpp"
#include "fleet/routes/routes.hpp"

namespace syntick {

class StaleFilterGuard {
 public:
  // `report_ejection` is called for each filter that has left the path.
  StaleFilterGuard(const Inventory& inventory, Keyring master,
                   std::function<void(const NodeProblem&)> report_ejection);

  // Call often; it limits its own polls. At the rotation's end, `is_final` makes it wait for no server.
  void check_filters(bool is_final = false);
  bool has_pending_filter() const;

 private:
  // Returns the time until a silent filter is overdue.
  std::optional<int64_t> poll_filters(bool is_final, long timeout_ms);
  void eject_filters(const std::vector<InventoryNode>& filters, const std::vector<NodeProblem>& problems);

  Routes routes_;
  Keyring master_;
  std::function<void(const NodeProblem&)> report_ejection_;
  std::vector<InventoryNode> nodes_;
  int64_t next_poll_ms_ = 0;
  std::set<std::string> handled_names_;  // confirmed or ejected
};

}  // namespace syntick
