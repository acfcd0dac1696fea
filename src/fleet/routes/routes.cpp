#include "fleet/routes/routes.hpp"

#include <unistd.h>

#include <algorithm>
#include <sstream>

#include <fmt/format.h>

#include "base/file.hpp"
#include "base/log.hpp"

namespace syntick {
namespace {

constexpr int64_t kUnattendedTimeoutMs = 10'000;
constexpr int64_t kRouteStatusTimeoutMs = 5000;
constexpr size_t kMaxRecordSize = size_t{1024} * 1024;

// Lines of "KEY STATE".
RouteStates parse_route_states(const std::string& text, std::string_view source_name) {
  const auto names = std::span(kRouteStateNames).first(static_cast<size_t>(RouteState::kIdle));
  RouteStates states;
  std::istringstream stream(text.starts_with("\ufeff") ? text.substr(3) : text);
  for (std::string key, name; stream >> key; name.clear()) {
    stream >> name;
    const auto entry = std::ranges::find(names, name);
    if (entry == names.end()) {
      throw std::runtime_error(fmt::format("{}: expected one of {} after each filter", source_name,
                                           fmt::join(names.subspan(1), ", ")));
    }
    states[key] = static_cast<RouteState>(entry - names.begin());
  }
  return states;
}

}  // namespace

RouteStates Routes::read_states(Filters filters) const {
  if (!has_router_state()) return read_record();
  if (filters.empty()) return {};
  ShellCommand command = make_command("route_status_command", inventory_.route_status_command, filters);
  command.timeout_ms = kRouteStatusTimeoutMs;
  command.captures_output = true;
  const RouteStates by_address = parse_route_states(run_shell_command(command), command.description);
  RouteStates states;
  for (const InventoryNode& filter : filters) {
    states[filter.name] =
        get_route_state(by_address, by_address.contains(filter.name) ? filter.name : filter.route_address);
    if (states[filter.name] != RouteState::kUnknown) continue;
    throw std::runtime_error(
        fmt::format("route_status_command printed no state for {}", filter.route_address));
  }
  return states;
}

void Routes::insert_filters(Filters filters) const {
  run_shell_command(make_command("the route command", inventory_.insert_command, filters));
  update_record(filters, RouteState::kInPath);
}

void Routes::remove_filters(Filters filters) const {
  run_shell_command(make_command("the route command", inventory_.remove_command, filters));
  update_record(filters, RouteState::kRemoved);
}

void Routes::eject_filters(Filters filters) const {
  run_shell_command(has_router_state() ? make_command("eject_command", inventory_.eject_command, filters)
                                       : make_command("remove_command", inventory_.remove_command, filters));
  if (!has_router_state()) update_record(filters, RouteState::kRemoved);
}

void Routes::restore_filters(Filters filters) const {
  if (has_router_state())
    run_shell_command(make_command("restore_command", inventory_.restore_command, filters));
}

ShellCommand Routes::make_command(std::string description, const std::string& text, Filters filters) const {
  std::vector<std::string> addresses;
  std::ranges::transform(filters, std::back_inserter(addresses), &InventoryNode::route_address);
  return {.description = std::move(description),
          .text = text,
          .variables = {{"SYNTICK_FILTERS", fmt::to_string(fmt::join(get_node_names(filters), " "))},
                        {"SYNTICK_FILTER_ADDRESSES", fmt::to_string(fmt::join(addresses, " "))}},
          .timeout_ms = is_unattended_ ? kUnattendedTimeoutMs : kShellCommandTimeoutMs,
          .may_use_terminal = !is_unattended_};
}

RouteStates Routes::read_record() const {
  const std::string path = get_record_path();
  if (access(path.c_str(), F_OK) != 0) return {};
  RouteStates states = parse_route_states(read_file(path, kMaxRecordSize), path);
  for (auto& [name, state] : states) {
    if (state == RouteState::kEjected) state = RouteState::kRemoved;  // 0.3.0 wrote it
  }
  return states;
}

// A failure must not fail the route change. A filter's traffic corrects a state that is out of date.
void Routes::update_record(Filters filters, RouteState state) const try {
  RouteStates states = read_record();
  for (const InventoryNode& filter : filters) states[filter.name] = state;
  std::string text;
  for (const auto& [name, route] : states) text += fmt::format("{} {}\n", name, get_name(route));
  write_file(get_record_path(), text, WriteMode::kReplace, 0644);
} catch (const std::runtime_error& error) {
  log_warning("cannot record this route change on disk: {}", error.what());
}

}  // namespace syntick
