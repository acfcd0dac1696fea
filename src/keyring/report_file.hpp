// A keyring's report in a file, which outlives a reboot. Holds no secret.
#pragma once

#include "keyring/report.hpp"

namespace syntick {

class ReportFile {
 public:
  explicit ReportFile(std::string path) : path_(std::move(path)) {}

  // Not loaded if the file is missing or, with a warning, invalid.
  KeyringReport read_report();
  // Writes only a change. Returns false, and warns once, if it cannot.
  bool write_report(const KeyringReport& report);

 private:
  std::string path_;
  std::string written_text_;
  std::string write_error_;
};

}  // namespace syntick
