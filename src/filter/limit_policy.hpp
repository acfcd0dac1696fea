// The options that limit sources and other ports, and the tables that a start or a reload builds from them.
#pragma once

#include <string>
#include <vector>

#include "filter/limits/limiter.hpp"

namespace syntick {

class Node;
class OptionSet;

// Only the main thread may call it.
class LimitPolicy {
 public:
  void declare_options(OptionSet& options);
  // The name of a key that is set, or an empty string.
  std::string find_used_key() const;

  // Publishes the first limits, and adds the metrics and the reloads of the file to `node`.
  void start_limits(Node& node);
  // For a reload. Reads the file, while `node` keeps serving. Throws InputError, and changes nothing.
  Limits prepare_limits(Node& node) const;
  void publish_limits(Limits limits);
  const Published<Limits>& get_updates() const { return updates_; }

 private:
  Limits make_limits(std::shared_ptr<const PrefixSet> blocked_sources) const;

  double max_source_connection_rate_ = 0;
  std::string blocked_sources_path_;
  uint64_t max_other_port_rate_ = 0;
  PortSet unlimited_ports_;

  Limits limits_;
  double published_source_rate_ = 0;
  Published<Limits> updates_;
  std::vector<std::shared_ptr<const void>> replaced_tables_;  // until no worker uses them
};

}  // namespace syntick
