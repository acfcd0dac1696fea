#include "node/probe_reporter.hpp"

#include <algorithm>

#include <nlohmann/json.hpp>

#include "keyring/hex.hpp"

namespace syntick {

void to_json(nlohmann::json& json, const ProbeReport& report) {
  const std::span bytes(reinterpret_cast<const uint8_t*>(report.records.data()),
                        report.records.size() * sizeof(ProbeRecord));
  json = {{"log_id", report.log_id}, {"first_index", report.first_index}, {"records", format_hex(bytes)}};
}

void from_json(const nlohmann::json& json, ProbeReport& report) {
  json.at("log_id").get_to(report.log_id);
  json.at("first_index").get_to(report.first_index);
  const auto& text = json.at("records").get_ref<const std::string&>();
  report.records.resize(text.size() / (2 * sizeof(ProbeRecord)));
  const std::span bytes(reinterpret_cast<uint8_t*>(report.records.data()),
                        report.records.size() * sizeof(ProbeRecord));
  if (!parse_hex(text, bytes)) throw std::invalid_argument("records is not a list of hexadecimal words");
}

SipKey derive_probe_key(const StatusKey& key) {
  constexpr char kPurpose[] = "probe";
  const Secret bytes = compute_hmac(key, {kPurpose, sizeof(kPurpose)});
  return {.low = load_raw<uint64_t>(bytes.data()), .high = load_raw<uint64_t>(bytes.data() + 8)};
}

int64_t get_max_probe_age_ms(const KeyringReport& keyring) {
  constexpr int64_t kMaxTransitMs = 10'000;
  int64_t max_skew_ms = 0;
  for (const KeyReport& key : keyring.keys)
    max_skew_ms = std::max(max_skew_ms, key.parameters.get_max_clock_skew_ms());
  return kMaxTransitMs + 2 * max_skew_ms;
}

void ProbeReporter::update_log(std::span<const StatusKey> keys, const KeyringReport& keyring) {
  // A purge moves the remaining key to the first entry before it clears the second.
  for (size_t index = 0; index < kMaxBaseKeys; ++index) {
    const SipKey key = index < keys.size() ? derive_probe_key(keys[index]) : SipKey{};
    log_.keys[index][0].store(key.low);
    log_.keys[index][1].store(key.high);
  }
  const int64_t max_age_ms = get_max_probe_age_ms(keyring);
  const uint32_t min_stamp = make_probe_stamp(keyring.unix_time_ms - max_age_ms, 0);
  const uint32_t stamp_range = make_probe_stamp(2 * max_age_ms, 0);
  log_.min_stamp.store(min_stamp);
  constexpr uint32_t kSweepIntervalMs = 8000;
  if (min_stamp - swept_stamp_ < make_probe_stamp(kSweepIntervalMs, 0)) return;
  swept_stamp_ = min_stamp;
  // After a clock step, or once the stamps have wrapped, old entries would seem newer than every probe.
  for (auto& bucket : log_.seen_packets) {
    for (SharedWord<uint64_t>& entry : bucket) {
      const uint64_t packet = entry.load();
      if (packet != 0 && static_cast<uint32_t>(packet >> 32) - min_stamp > stamp_range) entry.store(0);
    }
  }
}

ProbeReport ProbeReporter::read_report(std::optional<uint64_t> first_index) const {
  const uint64_t end_index = log_.next_index.load();
  const uint64_t oldest_index = end_index - std::min<uint64_t>(end_index, ProbeLog::kRecordCount);
  ProbeReport report{log_id_, std::clamp(first_index.value_or(end_index), oldest_index, end_index)};
  for (uint64_t index = report.first_index; index < end_index; ++index) {
    const uint64_t bits = log_.records[index % ProbeLog::kRecordCount].load();
    if (bits % ProbeRecord::kLapCount != ProbeLog::get_lap(index)) break;  // another CPU is writing it
    report.records.push_back({bits});
  }
  return report;
}

}  // namespace syntick
