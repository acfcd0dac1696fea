// Applies a filter's limits on sources and on other ports to one worker's batches.
#pragma once

#include <memory>

#include "filter/limits/other_ports.hpp"
#include "filter/limits/prefix_set.hpp"
#include "filter/limits/source_rates.hpp"
#include "node/published.hpp"

namespace syntick {

// What all workers share. A null pointer turns its limit off.
struct Limits {
  std::shared_ptr<const PrefixSet> blocked_sources{};
  std::shared_ptr<SourceRates> source_rates{};
  std::shared_ptr<OtherPortState> other_ports{};
  OtherPortSettings other_port_settings{};
};

class Limiter {
 public:
  // `updates` must outlive the limiter. Its writer keeps the tables that it replaces until they are unused,
  // so that no worker frees one.
  void follow_limits(const Published<Limits>& updates) { updates_ = &updates; }
  // Call before the batches of each receive call.
  void update_limits(uint64_t now_ns) {
    now_ns_ = now_ns;
    if (updates_ == nullptr) return;
    if (auto limits = updates_->take_update(version_)) set_limits(*limits);
  }

  // Call first for each batch.
  void start_batch(std::span<const PacketView> packets) {
    if (is_enabled_) prefetch_sources(packets);
  }
  // The packets of that batch that must get no reply, or null if there are none.
  const PacketMask* find_refused_sources();
  // Call once the responder has classified that batch. Changes the outcomes of its refused SYNs and of the
  // packets beyond the rate for other ports.
  void limit_packets(const ServiceSet& services, const LiveKeys& keys, BatchResult& result) {
    if (is_enabled_) apply_limits(services, keys, result);
  }

  // If true, no completion may be left out for load.
  bool is_counting_completions() const { return limits_.source_rates != nullptr; }
  // `completion` is `packet`, parsed, and has a valid cookie.
  void count_completion(PacketView packet, const Segment& completion, const LiveKeys& keys);

 private:
  void set_limits(const Limits& limits);
  void prefetch_sources(std::span<const PacketView> packets);
  void apply_limits(const ServiceSet& services, const LiveKeys& keys, BatchResult& result);
  void refuse_syns(uint32_t packet_count, BatchResult& result) const;
  void sample_segments(std::span<const PacketView> packets, const LiveKeys& keys, const BatchResult& result);

  const Published<Limits>* updates_ = nullptr;
  uint64_t version_ = 0;
  uint64_t now_ns_ = 0;
  bool is_enabled_ = false;
  bool may_limit_sources_ = false;
  bool is_lookup_pending_ = false;
  bool has_refusals_ = false;
  SourceBatch batch_;
  PacketMask blocked_;
  PacketMask refused_;  // includes `blocked_`
  int64_t packets_until_sample_ = SourceRates::kRefundSampleSize;
  uint64_t sample_count_ = 0;
  Limits limits_;
  std::unique_ptr<OtherPortLimiter> other_port_limiter_ = std::make_unique_for_overwrite<OtherPortLimiter>();
};

}  // namespace syntick
