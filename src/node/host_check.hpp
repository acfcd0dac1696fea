// The result of `check --host`: whether a daemon would protect its services on this host.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include <nlohmann/json_fwd.hpp>

#include "cookie/keys.hpp"
#include "node/node_config.hpp"

namespace syntick {

// Each problem is one sentence that names the cause and the fix.
struct HostCheck {
  struct ServiceResult {
    Service service;
    std::vector<std::string> problems{};
  };

  explicit HostCheck(const ServiceSet& service_set);

  void add_problems(const std::vector<std::string>& more);
  // Records what `check` throws as a problem. Returns false in that case.
  bool run_step(const std::function<void()>& check);
  // The most that the keyring's current and next keys announce. If the keyring is unavailable, records an
  // omission instead.
  std::optional<ServerOptions> read_keyring_options(const KeyringSourceOptions& source);
  std::optional<uint16_t> read_keyring_mss(const KeyringSourceOptions& source);

  bool is_protectable(const ServiceResult& result) const {
    return problems.empty() && result.problems.empty();
  }
  bool are_all_protectable() const;
  std::string format_text() const;
  nlohmann::json to_json() const;

  std::vector<std::string> problems;   // of every service
  std::vector<std::string> omissions;  // what could not be checked, and why
  std::vector<std::string> notes;
  std::vector<ServiceResult> services;
};

}  // namespace syntick
