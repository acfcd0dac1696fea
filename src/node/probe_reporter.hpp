// Maintains a node's ProbeLog, and reports its records in /status.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "keyring/report.hpp"
#include "keyring/status_mac.hpp"
#include "probe/log.hpp"

namespace syntick {

// Consecutive records of one log.
struct ProbeReport {
  std::string log_id;  // changes when the process restarts
  uint64_t first_index = 0;
  std::vector<ProbeRecord> records{};

  uint64_t get_end_index() const { return first_index + records.size(); }
};

void to_json(nlohmann::json& json, const ProbeReport& report);
void from_json(const nlohmann::json& json, ProbeReport& report);

SipKey derive_probe_key(const StatusKey& key);

// How far a probe's stamp may be behind the clock of a node with `keyring`.
int64_t get_max_probe_age_ms(const KeyringReport& keyring);

class ProbeReporter {
 public:
  explicit ProbeReporter(ProbeLog& log, std::string log_id = generate_identifier())
      : log_(log), log_id_(std::move(log_id)) {}

  // Gives the log the current keys and time. Call about once a second, and before each report.
  void update_log(std::span<const StatusKey> keys, const KeyringReport& keyring);
  // The records from `first_index` on that the ring still holds; none without an index.
  ProbeReport read_report(std::optional<uint64_t> first_index) const;

 private:
  ProbeLog& log_;
  std::string log_id_;
  uint32_t swept_stamp_ = 0;
};

}  // namespace syntick
