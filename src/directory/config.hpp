// The options of the session directory.
#pragma once

#include <vector>

#include "node/option_set.hpp"
#include "packet/service_set.hpp"

namespace syntick::directory {

inline constexpr uint16_t kDefaultPort = 9768;

struct DirectoryConfig {
  // Off while it is empty, because nodes then send each other nothing. Set it wherever a router can move a
  // flow to another server (journal/session-directory.md).
  std::vector<Endpoint> peers;
  uint32_t owner_timeout_s = 120;
  uint32_t size_mib = 128;
};

// "192.0.2.1", "192.0.2.1:9768", "2001:db8::1" or "[2001:db8::1]:9768". Throws InputError.
// A filter forwards nothing to its peers, so it may reach one on its own host.
Endpoint parse_peer(std::string_view text, bool is_filter = false);

// Declares --peer and --directory-size-mib. `services` is the target of --service.
void declare_reader_options(OptionSet& options, DirectoryConfig& config, const ServiceSet& services,
                            bool is_filter);
// For a server: those, and --owner-timeout-s.
void declare_directory_options(OptionSet& options, DirectoryConfig& config, const ServiceSet& services);

}  // namespace syntick::directory
