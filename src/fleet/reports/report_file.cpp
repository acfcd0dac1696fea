#include "fleet/reports/report_file.hpp"

#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <sstream>

#include "base/file.hpp"
#include "base/json.hpp"
#include "base/log.hpp"

namespace syntick {

std::vector<FloodReport> read_reports(const std::string& path) {
  constexpr size_t kMaxFileSize = size_t{4} * 1024 * 1024;
  if (access(path.c_str(), F_OK) != 0 && errno == ENOENT) return {};
  std::vector<FloodReport> reports;
  std::istringstream stream(read_file(path, kMaxFileSize));
  size_t line_number = 1;
  for (std::string line; std::getline(stream, line); ++line_number) {
    try {
      reports.push_back(nlohmann::json::parse(line).get<FloodReport>());
    } catch (const nlohmann::json::exception&) {
      log_warning("{}:{}: skipping a line that is not a flood report", path, line_number);
    }
  }
  return reports;
}

void store_report(const std::string& path, const FloodReport& report) {
  std::vector<FloodReport> reports = read_reports(path);
  // Only the latest, so that a step of the clock replaces no history.
  if (!reports.empty() && reports.back().is_near(report.start_unix_time_ms, report.end_unix_time_ms))
    reports.pop_back();
  reports.push_back(report);
  std::string text;
  for (const FloodReport& stored : std::span(reports).last(std::min(reports.size(), kMaxStoredReportCount)))
    text += format_json_line(stored);
  write_file(path, text, WriteMode::kReplace, 0644);
}

}  // namespace syntick
