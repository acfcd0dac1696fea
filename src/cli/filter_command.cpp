#include <fmt/format.h>

#include "base/errors.hpp"
#include "cli/commands.hpp"
#include "filter/transport.hpp"
#include "node/daemon_command.hpp"

namespace syntick {
namespace {

class FilterDaemon final : public Daemon {
 public:
  FilterDaemon() {
    transports_.push_back(make_tunnel_transport());
    transports_.push_back(make_xdp_transport());
  }

  void declare_options(OptionSet& options) override {
    declare_node_options(options, config_);
    options.add_integer("max-reply-rate",
                        "Most SYN-ACKs per second, divided evenly between the workers; 0 means no limit. "
                        "Real clients' SYNs are shed in the same proportion as forged ones",
                        max_reply_rate_, 0, 10'000'000'000);
    for (const auto& transport : transports_) transport->declare_options(options);
    options.add_validator([this] { select_transport(); });
  }

  void run() override {
    Node node("filter", config_);
    const double reply_rate = transport_->reserve_reply_rate(static_cast<double>(max_reply_rate_));
    for (uint32_t index = 0; index < config_.worker_count; ++index)
      filters_.emplace_back(config_.services, reply_rate / config_.worker_count);
    add_metrics(node.get_metrics());
    transport_->add_workers(node, config_, filters_);
    node.run();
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
  }

  template <class Selector>
  uint64_t sum_counters(Selector&& select_counter) const {
    uint64_t sum = 0;
    for (const Filter& filter : filters_) sum += select_counter(filter.get_counters()).get();
    return sum;
  }

  void add_metrics(MetricRegistry& metrics) const {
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
  uint64_t max_reply_rate_ = 0;
  std::deque<Filter> filters_;
  std::vector<std::unique_ptr<FilterTransport>> transports_;
  FilterTransport* transport_ = nullptr;
};

}  // namespace

CLI::App& add_filter_command(CLI::App& app) {
  return add_daemon_command(app, "filter", "Answer SYNs with cookies and pass all other traffic",
                            std::make_shared<FilterDaemon>());
}

}  // namespace syntick
