#include "cli/keyring_printer.hpp"

#include <fmt/chrono.h>

#include "base/clock.hpp"
#include "base/json.hpp"
#include "cli/fleet_flags.hpp"

namespace syntick {
namespace {

constexpr int64_t kChangeIntervalMs = 1200;  // a little more than nodes take to reread their source
constexpr int64_t kRepeatIntervalMs = 15'000;
constexpr size_t kMaxWaitingNameCount = 8;

std::string format_key(const KeyReport& key) {
  const FleetParameters& parameters = key.parameters;
  std::string text = fmt::format(
      "  {:<8}  {}  mss {}, window {}, window scale {}, validity {} s, skew {} s", get_name(key.role),
      format_fingerprint(key.fingerprint), parameters.server.mss, parameters.server.window,
      parameters.server.window_scale, parameters.validity_s, parameters.max_clock_skew_s);
  text += format_disabled_options(parameters.server, ", ", " off");
  if (const std::optional<int64_t> expiry_ms = key.expiry_unix_time_ms) {
    text += fmt::format(", {} {:%FT%T}.{:03}Z", key.is_expired ? "expired" : "expires",
                        fmt::gmtime(*expiry_ms / 1000), *expiry_ms % 1000);
  }
  return text + '\n';
}

void print_text(const std::string& text) {
  std::fputs(text.c_str(), stdout);
  std::fflush(stdout);
}

}  // namespace

void KeyringPrinter::report_keyring(std::string_view action, const Keyring& keyring) {
  last_print_monotonic_ms_ = get_monotonic_ms();
  printed_names_.clear();
  std::vector<KeyReport> keys;
  for (const BaseKey& key : keyring.keys) {
    keys.push_back(make_key_report(key));
    keys.back().is_expired = key.expiry_unix_time_ms && get_unix_time_ms() >= *key.expiry_unix_time_ms;
  }
  if (prints_json_) {
    print_json_line({{"event", action},
                     {"fleet_id", keyring.fleet_id},
                     {"generation", keyring.generation},
                     {"phase", get_name(keyring.get_phase())},
                     {"keys", keys}});
    return;
  }
  std::string text = fmt::format("{}: generation {} of fleet {}, phase {}\n", action, keyring.generation,
                                 keyring.fleet_id, get_name(keyring.get_phase()));
  for (const KeyReport& key : keys) text += format_key(key);
  print_text(text);
}

void KeyringPrinter::report_waiting(const Keyring& keyring, std::span<const NodeProblem> nodes) {
  std::vector<std::string> names;
  for (const NodeProblem& node : nodes) names.push_back(node.name);
  const int64_t now_ms = get_monotonic_ms();
  if (last_print_monotonic_ms_ == 0) last_print_monotonic_ms_ = now_ms;
  if (now_ms - last_print_monotonic_ms_ < (names == printed_names_ ? kRepeatIntervalMs : kChangeIntervalMs))
    return;
  last_print_monotonic_ms_ = now_ms;
  printed_names_ = std::move(names);
  print_nodes("waiting", keyring, nodes, kMaxWaitingNameCount);
}

void KeyringPrinter::report_timeout(const Keyring& keyring, std::span<const NodeProblem> nodes) {
  print_nodes("timeout", keyring, nodes, nodes.size());
}

void KeyringPrinter::report_confirmation(const Keyring& keyring, size_t node_count) {
  if (prints_json_) {
    print_json_line({{"event", "confirmed"}, {"generation", keyring.generation}, {"node_count", node_count}});
  } else {
    print_text(fmt::format("confirmed: generation {} on {} nodes\n", keyring.generation, node_count));
  }
}

void KeyringPrinter::report_refusal(const Keyring& keyring, std::span<const NodeProblem> nodes) {
  print_nodes("refused", keyring, nodes, nodes.size());
}

void KeyringPrinter::report_ejection(const NodeProblem& filter) {
  if (prints_json_) {
    print_json_line({{"event", "ejected"}, {"node", filter.name}, {"reason", filter.reason}});
  } else {
    print_text(fmt::format("ejected: {} is out of the path: {}\n", filter.name, filter.reason));
  }
}

void KeyringPrinter::print_nodes(std::string_view event, const Keyring& keyring,
                                 std::span<const NodeProblem> nodes, size_t max_name_count) const {
  if (prints_json_) {
    print_json_line({{"event", event}, {"generation", keyring.generation}, {"nodes", nodes}});
  } else {
    print_text(fmt::format("{}: generation {}\n{}", event, keyring.generation,
                           format_problems(nodes, max_name_count)));
  }
}

}  // namespace syntick
