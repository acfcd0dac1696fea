// Joins each finished probe with the nodes' records of it, which shows where it was lost. Pure.
#pragma once

#include <deque>
#include <unordered_map>

#include "fleet/nodes/node_status.hpp"
#include "fleet/probes/probe_client.hpp"

namespace syntick {

enum class ProbeResult : uint8_t {
  kSucceeded,
  // The path works, but a server:
  kRefused,     // reset the SYN
  kNotOpened,   // opened no connection for the completion
  kUnanswered,  // received the SYN, and no SYN-ACK came
  // Losses:
  kReplyLost,    // a filter received a SYN that it was to answer, and no SYN-ACK came
  kForwardLost,  // a filter received a packet that it was to pass, and no server did
  kUnseen,       // no node reported the probe's last packet
};

// What repeating a lost probe's flow showed.
enum class LossPattern : uint8_t {
  kUntested,
  kTransient,     // the first repeat arrived
  kIntermittent,  // only a later one did, or one got further, as under overload
  kPersistent,
};

// What became of the controls that were sent between those repeats.
enum class ControlResult : uint8_t { kLost, kMixed, kArrived };

struct ProbeOutcome {
  ProbeExchange exchange;
  ProbeResult result = ProbeResult::kUnseen;
  // The nodes that reported it, as indexes of the statuses.
  std::optional<size_t> filter_index{};
  std::optional<size_t> server_index{};
  // Also the only filter in the path that does not reply, if no other can have had the probe.
  std::optional<size_t> crossed_filter_index{};
  bool is_syn_at_server = false;
  bool is_rerouted = false;    // the filter that reported its completion has not reported its SYN
  bool is_translated = false;  // the nodes saw another source address or port
  LossPattern pattern = LossPattern::kUntested;
  ControlResult controls = ControlResult::kLost;

  bool is_lost() const { return result >= ProbeResult::kReplyLost; }
  bool is_sample() const { return exchange.request.purpose == ProbePurpose::kSample; }
  bool is_lost_by_filter() const {
    return is_lost() && pattern == LossPattern::kPersistent && controls == ControlResult::kArrived;
  }
};

class ProbeTracker {
 public:
  // Takes the statuses of a poll that lasted from `start_ms` to `end_ms`, and the exchanges that have
  // finished. Returns the outcomes that are now certain. Probes use the key `fingerprint`, and
  // `unix_time_ms`.
  std::vector<ProbeOutcome> update(std::span<const NodeStatus> statuses, int64_t start_ms, int64_t end_ms,
                                   Fingerprint fingerprint, int64_t unix_time_ms,
                                   std::span<const ProbeExchange> exchanges);

  // Whether the node has reported every probe that it received since `time_ms`.
  bool has_reported_since(size_t index, int64_t time_ms) const {
    return logs_[index].complete_since_ms <= time_ms;
  }
  bool have_all_reported_since(int64_t time_ms) const { return all_complete_since_ms_ <= time_ms; }

 private:
  struct LogState {
    std::string log_id;
    uint64_t end_index = 0;
    int64_t complete_since_ms = INT64_MAX;
  };
  struct NodeRecord {
    ProbeRecord record;
    size_t node_index;
    bool is_filter;
  };

  void read_log(size_t index, const NodeStatus& status, bool recognizes_probes, int64_t now_ms);
  std::vector<NodeRecord> select_own_records(const ProbeExchange& exchange) const;
  ProbeOutcome classify_exchange(const ProbeExchange& exchange) const;

  Fingerprint fingerprint_{};
  int64_t all_complete_since_ms_ = INT64_MAX;
  int64_t key_change_ms_ = INT64_MIN;
  std::vector<LogState> logs_;                             // indexed like the statuses
  std::unordered_multimap<uint64_t, NodeRecord> records_;  // by probe id; also those of other commands
  std::deque<std::pair<int64_t, uint64_t>> record_ids_;    // with the times at which they were read
  std::vector<ProbeExchange> pending_exchanges_;
};

}  // namespace syntick
