// `check`: validates a file with the loader that uses it, and can examine the host.
#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "node/host_check.hpp"

namespace CLI {
class App;
}

namespace syntick {

struct FileFormat {
  std::string role;         // the value of --role
  std::string description;  // such as "filter configuration"
  // Whether a top-level key is evidence for this format.
  std::function<bool(std::string_view key)> has_key;
  // Throws InputError.
  std::function<void(const std::string& path)> load_file;
  // Called after load_file. Empty unless the file configures a daemon.
  std::function<HostCheck()> check_host{};
};

void add_check_command(CLI::App& app, std::vector<FileFormat> formats);

}  // namespace syntick
