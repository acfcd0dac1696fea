// INVENTORY.floods: the latest reports, oldest first, as one JSON object per line.
#pragma once

#include "fleet/nodes/inventory.hpp"
#include "fleet/reports/flood_report.hpp"

namespace syntick {

inline constexpr size_t kMaxStoredReportCount = 100;

inline std::string get_report_path(const Inventory& inventory) { return inventory.path + ".floods"; }

// Empty if the file does not exist. Skips a damaged line with a warning. Throws InputError.
std::vector<FloodReport> read_reports(const std::string& path);
// Replaces the report of the same flood, which another `watch` may have written. Atomic.
void store_report(const std::string& path, const FloodReport& report);

}  // namespace syntick
