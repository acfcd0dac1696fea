#include "node/host_check.hpp"

#include <algorithm>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

namespace syntick {

HostCheck::HostCheck(const ServiceSet& service_set) {
  for (const Service& service : list_services(service_set)) services.push_back({service});
}

void HostCheck::add_problems(const std::vector<std::string>& more) {
  problems.insert(problems.end(), more.begin(), more.end());
}

bool HostCheck::run_step(const std::function<void()>& check) try {
  check();
  return true;
} catch (const std::runtime_error& error) {
  problems.emplace_back(error.what());
  return false;
}

std::optional<ServerOptions> HostCheck::read_keyring_options(const KeyringSourceOptions& source) try {
  std::optional<ServerOptions> options;
  for (const BaseKey& key : open_keyring_source(source)->read_keyring().keys) {
    if (key.role == KeyRole::kPrevious) continue;
    if (!options) options = key.parameters.server;
    options->mss = std::max(options->mss, key.parameters.server.mss);
    options->disabled_options &= key.parameters.server.disabled_options;
  }
  return options;
} catch (const std::runtime_error& error) {
  omissions.push_back(fmt::format("whether the host fits the keyring's parameters: {}", error.what()));
  return std::nullopt;
}

std::optional<uint16_t> HostCheck::read_keyring_mss(const KeyringSourceOptions& source) {
  const std::optional<ServerOptions> options = read_keyring_options(source);
  return options ? std::optional(options->mss) : std::nullopt;
}

bool HostCheck::are_all_protectable() const {
  return std::ranges::all_of(services,
                             [this](const ServiceResult& result) { return is_protectable(result); });
}

std::string HostCheck::format_text() const {
  std::string text;
  for (const std::string& problem : problems) text += fmt::format("host: {}\n", problem);
  for (const ServiceResult& result : services) {
    text += fmt::format("{}: {}{}\n", format_service(result.service),
                        is_protectable(result) ? "can be protected" : "cannot be protected",
                        problems.empty() ? "" : " on this host");
    for (const std::string& problem : result.problems) text += fmt::format("  {}\n", problem);
  }
  for (const std::string& omission : omissions) text += fmt::format("not checked: {}\n", omission);
  for (const std::string& note : notes) text += fmt::format("note: {}\n", note);
  return text;
}

nlohmann::json HostCheck::to_json() const {
  nlohmann::json results = nlohmann::json::array();
  for (const ServiceResult& result : services) {
    results.push_back({{"service", format_service(result.service)},
                       {"protectable", is_protectable(result)},
                       {"problems", result.problems}});
  }
  return {{"problems", problems}, {"not_checked", omissions}, {"notes", notes}, {"services", results}};
}

}  // namespace syntick
