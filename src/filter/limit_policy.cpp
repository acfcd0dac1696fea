#include "filter/limit_policy.hpp"

#include <sys/random.h>

#include <charconv>

#include <fmt/format.h>

#include "base/errors.hpp"
#include "base/log.hpp"
#include "base/mapped_memory.hpp"
#include "filter/source_file.hpp"
#include "node/node.hpp"

namespace syntick {
namespace {

constexpr int64_t kMinOtherPortRate = 100;
constexpr int64_t kMaxOtherPortRate = 100'000'000;

double parse_connection_rate(std::string_view text) {
  double rate = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), rate);
  if (error == std::errc() && end == text.data() + text.size() &&
      (rate == 0 || (rate >= SourceRates::kMinRate && rate <= SourceRates::kMaxRate)))
    return rate;
  throw InputError(fmt::format("expected 0 or a number from {} to {}, such as 0.5, got \"{}\"",
                               SourceRates::kMinRate, SourceRates::kMaxRate, text));
}

void add_ports(std::string_view text, PortSet& ports) {
  const size_t dash = text.find('-');
  const int64_t first = parse_integer(text.substr(0, dash), 1, UINT16_MAX);
  const int64_t last =
      dash == std::string_view::npos ? first : parse_integer(text.substr(dash + 1), first, UINT16_MAX);
  for (int64_t port = first; port <= last; ++port) ports.set(port);
}

KeyedHash draw_hash() {
  KeyedHash hash;
  check_system_call(getrandom(&hash, sizeof(hash), 0), "cannot generate a random key");
  return hash;
}

std::shared_ptr<const PrefixSet> read_prefix_set(const std::string& path) {
  return path.empty() ? nullptr : std::make_shared<const PrefixSet>(read_blocked_sources(path));
}

}  // namespace

void LimitPolicy::declare_options(OptionSet& options) {
  options
      .add_option(
          "max-source-connection-rate", "RATE",
          "Most completed handshakes per second for each IPv4 address or IPv6 /64, beyond which its SYNs "
          "are dropped; 0 means no limit. Allow for carriers' NATs",
          [this](const std::string& text) { max_source_connection_rate_ = parse_connection_rate(text); })
      .set_reloadable(max_source_connection_rate_)
      .default_text = "0";
  options
      .add_string("blocked-sources", "FILE",
                  "Addresses or prefixes, one per line, whose SYNs are dropped; reread at each reload",
                  blocked_sources_path_)
      .set_reloadable(blocked_sources_path_);
  options
      .add_integer(
          "max-other-port-rate",
          "Most TCP packets per second for the other ports of the services' addresses; 0 means no limit",
          max_other_port_rate_, 0, kMaxOtherPortRate)
      .set_reloadable(max_other_port_rate_);
  options
      .add_option("unlimited-ports", "PORT",
                  "A port, or FIRST-LAST, that is exempt from --max-other-port-rate",
                  [this](const std::string& text) { add_ports(text, unlimited_ports_); })
      .set_repeatable()
      .set_reloadable(unlimited_ports_);
  options.add_validator([this, is_loaded = false]() mutable {
    if (max_other_port_rate_ != 0 && max_other_port_rate_ < kMinOtherPortRate) {
      throw InputError(fmt::format("max_other_port_rate must be 0 or at least {}, got {}", kMinOtherPortRate,
                                   max_other_port_rate_));
    }
    // A reload reads the file in prepare_limits() instead.
    if (!std::exchange(is_loaded, true)) limits_.blocked_sources = read_prefix_set(blocked_sources_path_);
  });
}

std::string LimitPolicy::find_used_key() const {
  if (max_source_connection_rate_ != 0) return "max_source_connection_rate";
  if (!blocked_sources_path_.empty()) return "blocked_sources";
  return max_other_port_rate_ != 0 ? "max_other_port_rate" : "";
}

void LimitPolicy::start_limits(Node& node) {
  publish_limits(make_limits(limits_.blocked_sources));
  node.set_file_reload_handler([this, &node] { publish_limits(prepare_limits(node)); });
  node.add_periodic_task(
      [this] { std::erase_if(replaced_tables_, [](const auto& table) { return table.use_count() <= 1; }); });
  node.get_metrics().add_gauge("max_other_port_rate",
                               "The limit on packets per second for other ports, or 0.",
                               [this] { return static_cast<double>(limits_.other_port_settings.rate); });
  node.get_metrics().add_gauge("blocked_prefixes", "Prefixes in the loaded file of blocked sources.", [this] {
    return limits_.blocked_sources ? static_cast<double>(limits_.blocked_sources->get_prefix_count()) : 0;
  });
}

Limits LimitPolicy::prepare_limits(Node& node) const {
  Limits limits;
  if (!find_used_key().empty())
    node.run_in_background([&] { limits = make_limits(read_prefix_set(blocked_sources_path_)); });
  return limits;
}

// A new rate for sources starts with a new table, so that raising it frees every source at once.
Limits LimitPolicy::make_limits(std::shared_ptr<const PrefixSet> blocked_sources) const {
  Limits limits{.blocked_sources = std::move(blocked_sources),
                .other_port_settings = {max_other_port_rate_, unlimited_ports_}};
  if (max_source_connection_rate_ == published_source_rate_) {
    limits.source_rates = limits_.source_rates;
  } else if (max_source_connection_rate_ != 0) {
    limits.source_rates = map_prefaulted_object<SourceRates>();
    limits.source_rates->initialize(max_source_connection_rate_, draw_hash());
  }
  if (max_other_port_rate_ != 0) {
    limits.other_ports = limits_.other_ports;
    if (!limits.other_ports)
      (limits.other_ports = map_prefaulted_object<OtherPortState>())->hash = draw_hash();
  }
  return limits;
}

void LimitPolicy::publish_limits(Limits limits) {
  const auto retain_if_replaced = [this](const auto& previous, const auto& next) {
    if (previous != next) replaced_tables_.push_back(previous);
  };
  retain_if_replaced(limits_.blocked_sources, limits.blocked_sources);
  retain_if_replaced(limits_.source_rates, limits.source_rates);
  retain_if_replaced(limits_.other_ports, limits.other_ports);
  if (limits.blocked_sources)
    log_info("blocking {} prefixes of {}", limits.blocked_sources->get_prefix_count(), blocked_sources_path_);
  published_source_rate_ = max_source_connection_rate_;
  limits_ = std::move(limits);
  updates_.store_value(limits_);
}

}  // namespace syntick
