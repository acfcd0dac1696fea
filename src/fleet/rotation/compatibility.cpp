#include "fleet/rotation/compatibility.hpp"

#include <algorithm>
#include <charconv>

#include <fmt/format.h>

#include "fleet/rotation/rotation.hpp"

namespace syntick {
namespace {

// A filter is incompatible above the first share and compatible up to the second, so that its route does not
// flap.
constexpr double kMinIncompatibleRefusalShare = 0.5;
constexpr double kMaxCompatibleRefusalShare = 0.1;

struct PortRange {
  std::string_view address;
  uint32_t first_port = 0;
  uint32_t last_port = 0;

  auto operator<=>(const PortRange&) const = default;
};

PortRange parse_port_range(std::string_view text) {
  const size_t port_offset = text.rfind(':') + 1;
  PortRange range{.address = text.substr(0, port_offset)};
  const char* end = text.data() + text.size();
  const char* separator = std::from_chars(text.data() + port_offset, end, range.first_port).ptr;
  range.last_port = range.first_port;
  if (separator != end) std::from_chars(separator + 1, end, range.last_port);
  return range;
}

// Why `server` refuses the cookies of `filter`, which has an active key.
std::optional<std::string> find_refusal(const NodeStatus& filter, const NodeStatus& server) {
  const KeyReport& key = *filter.report.keyring.find_active_key();
  if (!server.report.keyring.has_valid_key(key.fingerprint)) {
    return fmt::format("issues cookies with key {}, which the servers refuse",
                       format_fingerprint(key.fingerprint));
  }
  const int64_t min_distance_ms =
      std::max(filter.report.get_min_clock_offset_ms() - server.report.get_max_clock_offset_ms(),
               server.report.get_min_clock_offset_ms() - filter.report.get_max_clock_offset_ms());
  if (min_distance_ms > key.parameters.get_max_clock_skew_ms()) {
    const int64_t distance_ms = filter.report.get_clock_offset_ms() - server.report.get_clock_offset_ms();
    return fmt::format("its clock is {:+.1f} s from the servers', beyond max_clock_skew_s = {}",
                       static_cast<double>(distance_ms) / 1000, key.parameters.max_clock_skew_s);
  }
  if (const auto service = find_uncovered_service(filter.services, server.services)) {
    return fmt::format("answers for {}, which the servers do not protect", *service);
  }
  return find_revision_conflict(filter, server);
}

// While it screens, a filter drops the sessions of a server whose feed it does not read.
std::optional<std::string> find_unread_feed(const NodeStatus& filter, std::span<const NodeStatus> statuses) {
  if (!filter.can_screen) return std::nullopt;
  size_t server_count = 0;
  for (const NodeStatus& server : statuses) {
    if (server.node.is_filter || server.is_simulated || !server.report.is_authenticated()) continue;
    ++server_count;
    const std::optional<std::string>& endpoint = server.feed_endpoint;
    if (endpoint && (endpoint->empty() || std::ranges::binary_search(filter.followed_servers, *endpoint)))
      continue;
    return fmt::format("would drop the sessions of {} in an ACK flood; {}", server.node.name,
                       endpoint ? fmt::format("add {} to the filter's `peer`", *endpoint)
                                : "set `peer` on that server, or remove it from the filter");
  }
  if (filter.followed_servers.size() >= server_count) return std::nullopt;
  return fmt::format("would drop sessions in an ACK flood; its `peer` lists {} of the {} servers",
                     filter.followed_servers.size(), server_count);
}

template <class Predicate>
bool holds_for_half_of_servers(std::span<const NodeStatus> statuses, Predicate predicate) {
  size_t server_count = 0;
  size_t match_count = 0;
  for (const NodeStatus& status : statuses) {
    if (status.node.is_filter || status.is_withdrawn()) continue;
    ++server_count;
    if (predicate(status)) ++match_count;
  }
  return match_count > 0 && 2 * match_count >= server_count;
}

std::optional<std::string> find_mss_problem(const NodeStatus& status, int64_t mss) {
  const KeyReport* active_key = status.report.keyring.find_active_key();
  if (active_key != nullptr && mss <= active_key->parameters.server.mss) return std::nullopt;
  if (status.max_mss && mss > *status.max_mss) {
    return fmt::format(
        "its interface's MTU carries an MSS of at most {}, not {}; raise the MTU or lower --mss",
        *status.max_mss, mss);
  }
  return std::nullopt;
}

// A server whose present key already offers the option is unready, which must not block a rotation.
std::optional<std::string> find_option_problem(const NodeStatus& status, const ServerOptions& options) {
  const KeyReport* active_key = status.report.keyring.find_active_key();
  if (active_key == nullptr) return std::nullopt;
  for (const auto& [name, option] : kOptionParameters) {
    if ((status.disabled_tcp_options & option) != 0 && options.offers(option) &&
        !active_key->parameters.server.offers(option)) {
      return fmt::format("has net.ipv4.tcp_{0} = 0; enable it, or leave the keyring's {0} off", name);
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> find_uncovered_service(std::span<const std::string> services,
                                                  std::span<const std::string> covering) {
  if (std::ranges::equal(services, covering)) return std::nullopt;
  std::vector<PortRange> ranges;
  std::ranges::transform(covering, std::back_inserter(ranges), parse_port_range);
  std::ranges::sort(ranges);
  for (const std::string& service : services) {
    const PortRange required = parse_port_range(service);
    uint32_t next_port = required.first_port;
    for (const PortRange& range : ranges) {
      if (range.address == required.address && range.first_port <= next_port) {
        next_port = std::max(next_port, range.last_port + 1);
      }
    }
    if (next_port <= required.last_port) return service;
  }
  return std::nullopt;
}

std::optional<std::string> find_revision_conflict(const NodeStatus& filter, const NodeStatus& server) {
  if (filter.cookie_revision <= server.cookie_revision) return std::nullopt;
  return fmt::format(
      "issues cookies of revision {}, but {} reads only revision {}; upgrade the servers first",
      filter.cookie_revision, server.node.name, server.cookie_revision);
}

bool is_cut_off(std::span<const NodeStatus> statuses) {
  return !holds_for_half_of_servers(statuses, [](const NodeStatus& status) { return status.has_reply(); });
}

FilterVerdict assess_filter(const Keyring& master, const NodeStatus& filter,
                            std::span<const NodeStatus> statuses) {
  if (!filter.node.is_filter || !filter.has_reply() || is_cut_off(statuses)) return {};
  // A node with a wrong key cannot authenticate, so one side is enough to find that the two disagree.
  const bool are_servers_authenticated = holds_for_half_of_servers(
      statuses, [](const NodeStatus& status) { return status.report.is_authenticated(); });
  // With an outdated master copy neither side can. Whoever could forge both could forge the filter's reply
  // alone.
  const bool is_master_outdated = holds_for_half_of_servers(
      statuses, [&](const NodeStatus& status) { return supersedes_master(master, status.report.keyring); });
  if (!are_servers_authenticated && !filter.report.is_authenticated() && !is_master_outdated) return {};
  if (!filter.is_ready || filter.report.keyring.find_active_key() == nullptr) {
    return {Compatibility::kIncompatible,
            fmt::format("is not ready: {}", fmt::join(filter.readiness_problems, "; "))};
  }
  if (auto problem = find_unread_feed(filter, statuses)) return {Compatibility::kIncompatible, *problem};

  double server_count = 0;
  double refusal_count = 0;
  std::string reason;
  for (const NodeStatus& server : statuses) {
    if (server.node.is_filter || !server.has_reply() || server.report.keyring.fleet_id.empty()) continue;
    if (!server.report.is_authenticated() && server.report.keyring.fleet_id != master.fleet_id) continue;
    ++server_count;
    if (std::optional<std::string> refusal = find_refusal(filter, server)) {
      if (++refusal_count == 1) reason = std::move(*refusal);
    }
  }
  if (refusal_count > kMinIncompatibleRefusalShare * server_count)
    return {Compatibility::kIncompatible, reason};
  const bool is_compatible = are_servers_authenticated && filter.report.is_authenticated() &&
                             filter.is_filter && refusal_count <= kMaxCompatibleRefusalShare * server_count;
  return {is_compatible ? Compatibility::kCompatible : Compatibility::kUnknown};
}

std::vector<NodeProblem> find_publication_blockers(const Keyring& next,
                                                   std::span<const NodeStatus> statuses) {
  const FleetParameters& parameters = next.keys.back().parameters;
  std::vector<NodeProblem> problems;
  const std::vector<NodeReport> reports = get_reports(statuses);
  bool tightens_skew = false;
  for (const NodeStatus& status : statuses) {
    if (!status.has_reply()) continue;
    const KeyringReport& keyring = status.report.keyring;
    if (const KeyringReport& last = keyring.get_last_keyring();
        supersedes_master(next, last) && !is_record_ignored(next, status.report, reports)) {
      problems.push_back(
          {status.node.name,
           fmt::format(
               "has generation {}{}; the master copy is out of date, so "
               "copy it back from a source{}",
               last.generation, last.generation == next.generation ? " with other keys" : "",
               keyring.recorded ? ", or replace it with `syntick keys init --fleet-id --generation`" : "")});
    } else if (std::optional<std::string> problem = find_mss_problem(status, parameters.server.mss)) {
      problems.push_back({status.node.name, std::move(*problem)});
    } else if (std::optional<std::string> option_problem = find_option_problem(status, parameters.server)) {
      problems.push_back({status.node.name, std::move(*option_problem)});
    }
    const KeyReport* key = keyring.find_active_key();
    tightens_skew |= key != nullptr && parameters.max_clock_skew_s < key->parameters.max_clock_skew_s;
  }
  if (tightens_skew) {
    std::ranges::move(find_clock_outliers(reports, parameters.get_max_clock_skew_ms()),
                      std::back_inserter(problems));
  }
  return problems;
}

std::vector<NodeProblem> find_foreign_fleet(const Keyring& next, std::span<const NodeStatus> statuses) {
  std::vector<NodeProblem> problems;
  for (const NodeStatus& status : statuses) {
    if (status.report.keyring.fleet_id == next.fleet_id) return {};
    if (status.report.keyring.is_loaded())
      problems.push_back({status.node.name, *find_authentication_problem(next, status.report)});
  }
  return problems;
}

}  // namespace syntick
