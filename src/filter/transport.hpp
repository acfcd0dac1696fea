// How `syntick filter` receives and sends packets. Exactly one transport is configured.
#pragma once

#include <deque>
#include <memory>

#include "filter/filter.hpp"
#include "node/host_check.hpp"
#include "node/node.hpp"

namespace syntick {

class FilterTransport {
 public:
  virtual ~FilterTransport() = default;

  // `config` has its values when the validators run.
  virtual void declare_options(OptionSet& options, const NodeConfig& config) = 0;
  // The flag that selects this transport, and whether it was given.
  virtual std::string get_selecting_flag() const = 0;
  virtual bool is_selected() const = 0;
  // False if its packets reach no Filter.
  virtual bool uses_filters() const { return true; }

  // Called first. Returns the initialized state that all Filters share.
  virtual std::shared_ptr<FilterState> create_state(const NodeConfig& /*config*/,
                                                    const FilterPolicy& policy) {
    return make_filter_state(policy, true);
  }

  // For a reload, of what the transport uses besides the Filters. Returns the set for those, or throws.
  virtual ServiceSet set_services(const ServiceSet& services) { return services; }

  // Adds to `check` what would prevent a start or readiness, without changing the host.
  virtual void check_host(const NodeConfig& /*config*/, HostCheck& /*check*/) {}

  // Opens the sockets, and adds to `node` one worker for each of `filters` and any metrics of its own.
  virtual void add_workers(Node& node, const NodeConfig& config, std::deque<Filter>& filters) = 0;

  // Packets and completions that the transport handled without a Filter. Called from the admin thread.
  virtual uint64_t count_own_packets(Outcome /*outcome*/) const { return 0; }
  virtual uint64_t count_own_completions(Validation /*validation*/) const { return 0; }
  virtual uint64_t count_own_overflows() const { return 0; }
};

}  // namespace syntick
