#include "router/blocks.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <stdexcept>

#include <fmt/core.h>

#include "base/clock.hpp"
#include "base/file.hpp"
#include "base/file_descriptor.hpp"
#include "base/log.hpp"
#include "base/system_call.hpp"
#include "fleet/nodes/shell_command.hpp"

namespace syntick::router {
namespace {

constexpr int64_t kEffectTimeoutMs = 2000;
constexpr int64_t kPollIntervalMs = 20;

bool has_content(const std::filesystem::path& path) {
  std::error_code error;
  return std::filesystem::file_size(path, error) > 0 && !error;
}

}  // namespace

RouteStates Blocks::read_states(const Addresses& filters, const Addresses& servers) const {
  Addresses routed = speaker_->list_routed_filters();
  if (!servers.empty()) routed.merge(speaker_->list_routed_servers());
  RouteStates states;
  for (const std::string& address : filters)
    states[address] = routed.contains(address) ? RouteState::kInPath : get_block(address);
  for (const std::string& address : servers)
    states[address] = routed.contains(address) ? RouteState::kInPath : RouteState::kWithdrawn;
  return states;
}

void Blocks::insert_filters(const Addresses& filters) const {
  Addresses new_filters;
  for (const auto& [address, state] : read_states(filters)) {
    if (state != RouteState::kInPath) new_filters.insert(address);
  }
  try {
    for (const std::string& address : filters) prepare_block(address);
    write_bfd_neighbors(filters);
    for (const RouteState block : {RouteState::kRemoved, RouteState::kEjected})
      set_block(filters, block, false);
    apply_blocks(filters);
    wait_for_states(filters, {RouteState::kInPath});
  } catch (const std::runtime_error& error) {
    // Otherwise a filter would enter the path at some later time, unchecked.
    set_block(new_filters, RouteState::kRemoved, true);
    apply_blocks(new_filters);
    throw std::runtime_error(fmt::format("{}; removed the new filters again", error.what()));
  }
}

void Blocks::block_filters(const Addresses& filters, RouteState block) const try {
  set_block(filters, block, true);
  apply_blocks(filters);
  wait_for_states(filters, {RouteState::kRemoved, RouteState::kEjected, RouteState::kAbsent});
} catch (const std::runtime_error&) {
  // A dead speaker leaves its routes in the kernel.
  log_warning("the block had no effect; deleting the routes to all filters");
  run_shell_command({.description = "ip route flush",
                     .text = "ip -4 route flush table 100; ip -6 route flush table 100; true",
                     .variables = {}});
  throw;
}

void Blocks::restore_filters(const Addresses& filters) const {
  write_bfd_neighbors(filters);
  set_block(filters, RouteState::kEjected, false);
  apply_blocks(filters);
  wait_for_states(filters, {RouteState::kInPath, RouteState::kRemoved});
}

std::filesystem::path Blocks::get_block_path(const std::string& address, RouteState block) const {
  return directory_ / fmt::format("blocked-filter-{}-{}.conf", address, get_name(block));
}

// A block is a link to this file, so that setting it needs no free disk space. Only BIRD reads the text.
std::filesystem::path Blocks::prepare_block(const std::string& address) const {
  std::filesystem::path path = directory_ / fmt::format("filter-{}.block", address);
  if (!has_content(path))
    write_file(path, fmt::format("if from = {} then return true;\n", address), WriteMode::kReplace, 0644);
  return path;
}

// Only BIRD reads these, and router-bird.conf says why. A full disk must not keep a filter out of the path.
void Blocks::write_bfd_neighbors(const Addresses& filters) const try {
  for (const std::string& address : filters) {
    const std::filesystem::path path = directory_ / fmt::format("bfd-filter-{}.conf", address);
    if (!has_content(path))
      write_file(path, fmt::format("neighbor {};\n", address), WriteMode::kReplace, 0644);
  }
} catch (const std::runtime_error& error) {
  log_warning("{}", error.what());
}

RouteState Blocks::get_block(const std::string& address) const {
  for (const RouteState block : {RouteState::kRemoved, RouteState::kEjected}) {
    if (has_content(get_block_path(address, block))) return block;
  }
  return RouteState::kAbsent;
}

void Blocks::set_block(const Addresses& filters, RouteState block, bool is_set) const {
  for (const std::string& address : filters) {
    const std::filesystem::path path = get_block_path(address, block);
    if (is_set && has_content(path)) continue;
    std::filesystem::remove(path);  // a power loss may have left it empty
    if (!is_set) continue;
    std::error_code error;
    std::filesystem::create_hard_link(prepare_block(address), path, error);
    if (error && error != std::errc::file_exists) throw std::system_error(error, path.string());
  }
}

// The lock makes the last of concurrent commands apply the latest files.
void Blocks::apply_blocks(const Addresses& filters) const {
  const FileDescriptor lock(check_system_call(open(directory_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC),
                                              "cannot open the directory of the blocks"));
  check_system_call(flock(lock.get(), LOCK_EX), "cannot lock the directory of the blocks");
  Addresses blocked_filters = filters;
  std::erase_if(blocked_filters,
                [&](const auto& address) { return get_block(address) == RouteState::kAbsent; });
  speaker_->apply_blocks(filters, blocked_filters);
}

void Blocks::wait_for_states(const Addresses& filters, const std::set<RouteState>& expected_states) const {
  for (const int64_t deadline_ms = get_monotonic_ms() + kEffectTimeoutMs;; sleep_ms(kPollIntervalMs)) {
    const bool is_late = get_monotonic_ms() > deadline_ms;
    RouteStates states = read_states(filters);
    std::erase_if(states, [&](const auto& entry) { return expected_states.contains(entry.second); });
    if (states.empty()) return;
    if (!is_late) continue;
    throw std::runtime_error(fmt::format("after {} ms, {} is {}", kEffectTimeoutMs, states.begin()->first,
                                         get_name(states.begin()->second)));
  }
}

}  // namespace syntick::router
