#include "keyring/report_file.hpp"

#include <filesystem>
#include <utility>

#include <nlohmann/json.hpp>

#include "base/file.hpp"
#include "base/log.hpp"
#include "keyring/file.hpp"

namespace syntick {

KeyringReport ReportFile::read_report() try {
  if (!std::filesystem::exists(path_)) return {};
  written_text_ = read_file(path_, kMaxKeyringSize);
  return nlohmann::json::parse(written_text_).get<KeyringReport>();
} catch (const std::exception&) {
  log_warning("ignoring {}, which is unreadable or is no record of a keyring", path_);
  return {};
}

bool ReportFile::write_report(const KeyringReport& report) try {
  std::string text = nlohmann::json(report).dump() + '\n';
  if (text == written_text_) return true;
  write_file(path_, text, WriteMode::kReplace, 0644);
  written_text_ = std::move(text);
  write_error_.clear();
  return true;
} catch (const std::exception& error) {
  if (std::exchange(write_error_, error.what()) != error.what())
    log_warning("a restart will forget generation {}: {}", report.generation, error.what());
  return false;
}

}  // namespace syntick
