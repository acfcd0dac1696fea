// Subcommands that run a node.
#pragma once

#include <memory>

#include "node/check_command.hpp"
#include "node/option_set.hpp"

namespace syntick {

class Daemon {
 public:
  virtual ~Daemon() = default;

  // Must have no effect beyond `options`, because `check` calls it too.
  virtual void declare_options(OptionSet& options) = 0;
  // Called once the options are loaded. Returns when the node has stopped.
  virtual void run() = 0;
  // Called instead of run. Must change nothing on the host, where the daemon may be running.
  virtual HostCheck check_host() { return HostCheck(ServiceSet{}); }
};

// Adds the subcommand `name`, with the daemon's flags and --config, and returns it.
CLI::App& add_daemon_command(CLI::App& app, const std::string& name, const std::string& description,
                             std::shared_ptr<Daemon> daemon);

// The --config files of the daemons added so far.
std::vector<FileFormat> get_daemon_formats();

}  // namespace syntick
