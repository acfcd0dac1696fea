// Subcommands that run a node, and `check`, which loads their configuration without running it.
#pragma once

#include <memory>

#include "config/option_set.hpp"

namespace syntick {

class Daemon {
 public:
  virtual ~Daemon() = default;

  // Must have no effect beyond `options`, because `check` calls it too.
  virtual void declare_options(OptionSet& options) = 0;
  // Called once the options are loaded. Returns when the node has stopped.
  virtual void run() = 0;
};

// Adds the subcommand `name`, with the daemon's flags and --config, and returns it.
CLI::App& add_daemon_command(CLI::App& app, const std::string& name, const std::string& description,
                             std::shared_ptr<Daemon> daemon);

// Adds `check` for the daemons that were added before it.
void add_check_command(CLI::App& app);

}  // namespace syntick
