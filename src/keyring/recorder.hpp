// Records a node's keyring on disk, without secrets, so that no restart brings back an old key.
#pragma once

#include <future>

#include "keyring/report_file.hpp"

namespace syntick {

// Each write has its own thread, because a stalled disk must delay neither a key nor the exit.
class KeyringRecorder {
 public:
  explicit KeyringRecorder(const std::string& path)
      : path_(path), file_(std::make_shared<ReportFile>(path)) {}

  // Call before any update.
  KeyringReport read_record() { return stored_ = file_->read_report(); }
  // Starts a write if the keys have changed or the last write failed. Call it repeatedly; it never blocks.
  void update_record(const KeyringReport& report);
  // The same, but waits briefly for the disk.
  void flush_record(const KeyringReport& report);
  // Set if a write has failed, and the record has other keys than the node.
  const std::optional<std::string>& get_problem() const { return problem_; }

 private:
  std::string path_;
  std::shared_ptr<ReportFile> file_;
  KeyringReport stored_;
  KeyringReport submitted_;
  std::optional<std::string> problem_;
  std::future<bool> write_result_;
  std::optional<int64_t> retry_monotonic_ms_;
};

}  // namespace syntick
