#include "fleet/routes/routes.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <sstream>

#include <fmt/format.h>

#include "base/clock.hpp"
#include "base/file.hpp"
#include "base/log.hpp"

namespace syntick {
namespace {

constexpr int64_t kUnattendedTimeoutMs = 10'000;
constexpr int64_t kRouteStatusTimeoutMs = 5000;
// Outlasts a restoration and its undoing. A holder that takes longer is paused, and must not block a removal.
constexpr int64_t kRecordLockTimeoutMs = 2 * kUnattendedTimeoutMs + 1000;
constexpr size_t kMaxRecordSize = size_t{1024} * 1024;
constexpr const char* kVolatileRecordDirectory = "/run/syntick-routes";

std::string format_route_states(const RouteStates& states) {
  std::string text;
  for (const auto& [name, state] : states) text += fmt::format("{} {}\n", name, get_name(state));
  return text;
}

void write_volatile_record(const std::string& path, const RouteStates& states) try {
  mkdir(kVolatileRecordDirectory, 0755);
  write_file(path, format_route_states(states), WriteMode::kReplace, 0644);
} catch (const std::system_error& error) {
  log_warning("`syntick watch` will not know of this route change: {}", error.what());
}

// Lines of "KEY STATE".
RouteStates parse_route_states(const std::string& text, std::string_view source_name) {
  RouteStates states;
  std::istringstream stream(text.starts_with("\ufeff") ? text.substr(3) : text);
  for (std::string key, name; stream >> key; name.clear()) {
    stream >> name;
    const auto* entry = std::ranges::find(kRouteStateNames, name);
    if (entry == std::end(kRouteStateNames)) {
      throw std::runtime_error(fmt::format("{}: expected one of {} after each filter", source_name,
                                           fmt::join(std::span(kRouteStateNames).subspan(1), ", ")));
    }
    states[key] = static_cast<RouteState>(entry - std::begin(kRouteStateNames));
  }
  return states;
}

std::vector<InventoryNode> select_by_state(Routes::Filters filters, const RouteStates& states,
                                           bool (*matches)(RouteState)) {
  std::vector<InventoryNode> selection;
  std::ranges::copy_if(filters, std::back_inserter(selection), [&](const InventoryNode& filter) {
    return matches(get_route_state(states, filter.name));
  });
  return selection;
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
  const FileDescriptor lock = lock_record();
  run_shell_command(make_command("the route command", inventory_.insert_command, filters));
  update_record(filters, RouteState::kInPath);
}

bool Routes::remove_filters(Filters filters) const {
  const FileDescriptor lock = lock_record();
  const std::string path = get_record_path();
  // A stale record would let `watch` undo the removal. Deleting it needs no free space.
  const bool is_record_stale = !update_record(filters, RouteState::kRemoved) && unlink(path.c_str()) != 0 &&
                               access(path.c_str(), F_OK) == 0;
  run_shell_command(make_command("the route command", inventory_.remove_command, filters));
  return !is_record_stale;
}

void Routes::eject_filters(Filters filters) const {
  if (has_router_state()) {
    run_shell_command(make_command("eject_command", inventory_.eject_command, filters));
    return;
  }
  const FileDescriptor lock = lock_record();
  run_shell_command(make_command("remove_command", inventory_.remove_command, filters));
  update_record(
      select_by_state(filters, read_record(), [](RouteState state) { return state != RouteState::kRemoved; }),
      RouteState::kEjected);
}

void Routes::restore_filters(Filters filters) const {
  if (has_router_state()) {
    run_shell_command(make_command("restore_command", inventory_.restore_command, filters));
    return;
  }
  const FileDescriptor lock = lock_record();
  const std::vector<InventoryNode> ejected =
      select_by_state(filters, read_record(), [](RouteState state) { return state == RouteState::kEjected; });
  if (ejected.empty()) return;
  require_modifiable_record();
  try {
    run_shell_command(make_command("insert_command", inventory_.insert_command, ejected));
  } catch (const std::runtime_error&) {
    run_shell_command(make_command("remove_command", inventory_.remove_command, ejected));
    throw;
  }
  // `watch` would never eject a filter that the record calls ejected. Deleting it needs no free space.
  if (!update_record(ejected, RouteState::kInPath) &&
      get_route_state(read_record(), ejected[0].name) == RouteState::kEjected) {
    unlink(get_record_path().c_str());
  }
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

// Locks the inventory, which every caller can open and which an update of the record does not replace.
FileDescriptor Routes::lock_record() const {
  if (has_router_state()) return {};
  FileDescriptor file(open(inventory_.path.c_str(), O_RDONLY | O_CLOEXEC));
  const int64_t deadline_ms = get_monotonic_ms() + kRecordLockTimeoutMs;
  while (flock(file.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK &&
         get_monotonic_ms() < deadline_ms) {
    sleep_ms(10);
  }
  return file;
}

// The file that overrides this version of the record, while the record cannot be written. Empty without one.
std::string Routes::get_volatile_record_path() const {
  struct stat status{};
  if (stat(get_record_path().c_str(), &status) != 0) return "";
  return fmt::format("{}/{}-{}-{}.{:09}", kVolatileRecordDirectory, status.st_dev, status.st_ino,
                     status.st_mtim.tv_sec, status.st_mtim.tv_nsec);
}

RouteStates Routes::read_record() const {
  for (const std::string& path : {get_volatile_record_path(), get_record_path()}) {
    if (access(path.c_str(), F_OK) == 0) return parse_route_states(read_file(path, kMaxRecordSize), path);
  }
  return {};
}

// If this throws, `states` may still hold until the next boot.
void Routes::write_record(const RouteStates& states) const {
  const std::string volatile_path = get_volatile_record_path();
  try {
    write_file(get_record_path(), format_route_states(states), WriteMode::kReplace, 0644);
    unlink(volatile_path.c_str());
  } catch (const std::system_error&) {
    if (!volatile_path.empty()) write_volatile_record(volatile_path, states);
    throw;
  }
}

// Returns false on failure, which must not prevent the route change.
bool Routes::update_record(Filters filters, RouteState state) const try {
  if (has_router_state()) return true;
  const RouteStates previous_states = read_record();
  RouteStates states = previous_states;
  for (const InventoryNode& filter : filters) states[filter.name] = state;
  if (states != previous_states || access(get_volatile_record_path().c_str(), F_OK) == 0)
    write_record(states);
  return true;
} catch (const std::runtime_error& error) {
  log_warning("cannot record this route change on disk: {}", error.what());
  return false;
}

// Throws if a removal could neither have replaced nor have deleted the record, so `ejected` may be stale.
void Routes::require_modifiable_record() const try {
  write_record(read_record());
} catch (const std::system_error& error) {
  if (error.code().value() == ENOSPC || error.code().value() == EDQUOT) return;
  throw std::runtime_error(
      fmt::format("restoring no filter, because a removal may be unrecorded: {}", error.what()));
}

}  // namespace syntick
