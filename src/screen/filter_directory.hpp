// A filter daemon's side of screening: its options, the thread that reads the feeds, and their status.
#pragma once

#include <mutex>

#include "directory/config.hpp"
#include "node/node.hpp"
#include "screen/feed_reader.hpp"

namespace syntick {

struct ScreeningConfig {
  directory::DirectoryConfig directory;
  uint64_t rate = 10'000;

  // `services` is the target of --service.
  void declare_options(OptionSet& options, const ServiceSet& services);
};

class FilterDirectory {
 public:
  // Unless `is_supported`, it reads no feed and only reports that.
  FilterDirectory(Node& node, bool is_supported);

  // Also for a reload. A flood ends after `hold_s` below the rate.
  void set_config(const ScreeningConfig& config, uint32_t hold_s);
  ScreeningState& get_state() { return state_; }

 private:
  void read_feeds(WorkerContext& context);
  void store_report(FeedReport report);
  const char* get_state_name() const;
  nlohmann::json describe_screening() const;

  ScreeningState state_;
  KeyringWatcher& watcher_;
  const bool is_supported_;
  std::unique_ptr<ScreeningTables> tables_;
  const char* logged_state_name_ = nullptr;
  mutable std::mutex mutex_;
  directory::DirectoryConfig config_;
  FeedReport report_;
};

}  // namespace syntick
