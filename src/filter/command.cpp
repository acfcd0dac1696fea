#include "filter/command.hpp"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "base/clock.hpp"
#include "base/errors.hpp"
#include "filter/limit_policy.hpp"
#include "filter/transport.hpp"
#include "node/announcement_table.hpp"
#include "node/daemon_command.hpp"
#include "screen/filter_directory.hpp"

namespace syntick {
namespace {

class FilterDaemon final : public Daemon {
 public:
  explicit FilterDaemon(std::initializer_list<TransportFactory> factories) {
    for (const TransportFactory make_transport : factories) transports_.push_back(make_transport());
  }

  void declare_options(OptionSet& options) override {
    declare_node_options(options, config_);
    policy_.declare_options(options);
    screening_.declare_options(options, config_.services);
    limit_policy_.declare_options(options);
    declare_filter_announcement_options(options, announcement_);
    for (const auto& transport : transports_) transport->declare_options(options, config_);
    options.add_validator([this] { select_transport(); });
  }

  void run() override {
    Node node("filter", config_);
    const std::shared_ptr<FilterState> state = transport_->create_state(config_, policy_);
    for (uint32_t index = 0; index < config_.worker_count; ++index)
      filters_.emplace_back(config_.services, state).follow_services(service_updates_);
    for (Filter& filter : filters_) filter.set_sample_ring(node.get_sample_ring());
    directory_.emplace(node, transport_->uses_filters()).set_config(screening_, policy_.standby_hold_s);
    for (Filter& filter : filters_) filter.get_screen().set_state(directory_->get_state());
    limit_policy_.start_limits(node);
    for (Filter& filter : filters_) filter.follow_limits(limit_policy_.get_updates());
    node.set_reload_handler([this, state, &node](const ServiceSet& services) {
      Limits limits = limit_policy_.prepare_limits(node);
      service_updates_.store_value(transport_->set_services(services));
      policy_.apply_limits(*state);
      directory_->set_config(screening_, policy_.standby_hold_s);
      limit_policy_.publish_limits(std::move(limits));
    });
    node.add_traffic_source([this](TrafficCounts& totals) {
      for (const Filter& filter : filters_) filter.get_counters().traffic.add_to_totals(totals);
    });
    node.add_status_section("on_standby", [state] {
      return nlohmann::json(state->standby.is_standing_by(static_cast<uint64_t>(get_monotonic_ns())));
    });
    add_metrics(node.get_metrics());
    transport_->add_workers(node, config_, filters_);
    node.run();
  }

  HostCheck check_host() override {
    HostCheck check(config_.services);
    transport_->check_host(config_, check);
    return check;
  }

 private:
  void select_transport() {
    std::vector<std::string> flags;
    size_t selected_count = 0;
    for (const auto& transport : transports_) {
      flags.push_back(transport->get_selecting_flag());
      if (!transport->is_selected()) continue;
      transport_ = transport.get();
      ++selected_count;
    }
    if (selected_count != 1)
      throw InputError(
          fmt::format("the filter needs exactly one transport: set {}", fmt::join(flags, " or ")));
    if (const std::string key = limit_policy_.find_used_key(); !key.empty() && !transport_->uses_filters()) {
      throw InputError(
          fmt::format("an XDP filter does not support {}; remove it, or use syntick-dpdk or a tunnel", key));
    }
  }

  template <class Selector>
  uint64_t sum_counters(Selector&& select_counter) const {
    uint64_t sum = 0;
    for (const Filter& filter : filters_) sum += select_counter(filter.get_counters()).get();
    return sum;
  }

  void add_metrics(MetricRegistry& metrics) {
    metrics.add_labeled_counter("screening", "Segments that a filter with `peer` has passed, by the reason.",
                                "result", kPassReasonNames, [this](size_t index) {
                                  uint64_t sum = 0;
                                  for (Filter& filter : filters_)
                                    sum +=
                                        filter.get_screen().get_passed_count(static_cast<PassReason>(index));
                                  return sum;
                                });
    metrics.add_labeled_counter(
        "packets", "Packets received, by outcome.", "outcome", kOutcomeNames, [this](size_t index) {
          return transport_->count_own_packets(static_cast<Outcome>(index)) +
                 sum_counters(
                     [=](const FilterCounters& counters) -> auto& { return counters.packets[index]; });
        });
    metrics.add_labeled_counter(
        "completions", "Passed ACKs, by cookie validation. Those of established connections are invalid.",
        "result", kValidationNames, [this](size_t index) {
          return transport_->count_own_completions(static_cast<Validation>(index)) +
                 sum_counters(
                     [=](const FilterCounters& counters) -> auto& { return counters.completions[index]; });
        });
    metrics.add_counter(
        "queue_overflows", "Drops that the kernel reported for a full receive queue.", [this] {
          return transport_->count_own_overflows() +
                 sum_counters(
                     [](const FilterCounters& counters) -> auto& { return counters.queue_overflows; });
        });
  }

  NodeConfig config_;
  FilterPolicy policy_;
  ScreeningConfig screening_;
  std::optional<FilterDirectory> directory_;
  LimitPolicy limit_policy_;
  FilterAnnouncement announcement_;
  Published<ServiceSet> service_updates_;
  std::deque<Filter> filters_;
  std::vector<std::unique_ptr<FilterTransport>> transports_;
  FilterTransport* transport_ = nullptr;
};

}  // namespace

CLI::App& add_filter_command(CLI::App& app, std::initializer_list<TransportFactory> factories) {
  return add_daemon_command(app, "filter", "Answer SYNs with cookies and pass all other traffic",
                            std::make_shared<FilterDaemon>(factories));
}

}  // namespace syntick
