// Judges from packet counts whether handshakes through the filters become connections. Pure.
// journal/watch.md gives the reasons for each rule.
#pragma once

#include "fleet/view.hpp"

namespace syntick {

// Fewer handshakes without a connection may be one client's retransmissions.
inline constexpr uint64_t kMinHandshakeCount = 3;

enum class SuccessCriterion : uint8_t {
  kOpened,     // a server opened the connection
  kDelivered,  // or it at least validated the cookie, so that a failure is the server's and not the filter's
};

class DataPath {
 public:
  // Compares `window`, which ends at `view` and in which the filters at `filter_indexes` were in the path,
  // with the earlier `baseline`, which may be empty.
  DataPath(const FleetView& view, std::vector<size_t> filter_indexes, const TrafficSample& baseline,
           const TrafficSample& window, SuccessCriterion criterion);

  double get_connection_rate() const {
    return connection_count_ * 1000 / static_cast<double>(std::max<int64_t>(window_.duration_ms, 1));
  }
  // Whether the connections all but stopped, beyond chance. Players may simply have stopped connecting.
  bool have_connections_stopped() const { return is_total_loss() && has_lost_share(0); }
  // Whether the connections are below the baseline, beyond chance.
  bool have_connections_fallen() const { return has_lost_share(0.25); }
  // Whether the servers opened no connection, apart from those that were in flight.
  bool is_total_loss() const { return connection_count_ <= expected_connection_count_ / 10; }
  std::string describe_connection_rate() const;
  // The filters at fault, if the counts show that players try to connect through them and fail.
  std::vector<NodeProblem> find_faults() const;
  const std::vector<NodeProblem>& get_stalled_servers() const { return stalled_servers_; }

 private:
  // Whether the servers lost `share` of one filter's connections, beyond chance.
  bool has_lost_share(double share) const;
  bool do_syns_continue() const;
  std::vector<NodeProblem> find_silent_filters() const;
  std::vector<NodeProblem> find_filters_without_completions() const;
  double measure_deviation(size_t index) const;
  std::vector<NodeProblem> blame_filters(const std::string& reason) const;

  const FleetView& view_;
  std::vector<size_t> filter_indexes_;
  const TrafficSample& baseline_;
  const TrafficSample& window_;
  std::vector<NodeProblem> stalled_servers_;
  // Of the servers that are ready, observed and not stalled; the others explain their own losses.
  double observed_server_share_ = 0;
  uint64_t server_packet_count_ = 0;
  double connection_count_ = 0;
  double baseline_connection_count_ = 0;
  double expected_connection_count_ = 0;  // in the window, at the baseline's rate
};

}  // namespace syntick
