// A Filter with limits, on a virtual clock.
#pragma once

#include <gtest/gtest.h>

#include "base/mapped_memory.hpp"
#include "filter/filter.hpp"
#include "support/random_syns.hpp"

namespace syntick::test {

inline constexpr KeyedHash kLimitsHash = {
    {0x9e37'79b9'7f4a'7c15, 0xbf58'476d'1ce4'e5b9, 0x94d0'49bb'1331'11eb, 0xd6e8'feb8'6659'fd93}};

class LimitsFixture : public testing::Test {
 protected:
  LimitsFixture() { filter_.follow_limits(updates_); }

  std::vector<Outcome> process_segments(std::span<const Segment> segments, Filter& filter) {
    std::vector<Outcome> outcomes;
    for (size_t first = 0; first < segments.size(); first += kMaxBatchSize) {
      std::vector<PacketView> packets;
      for (const Segment& segment :
           segments.subspan(first, std::min<size_t>(kMaxBatchSize, segments.size() - first))) {
        constexpr uint8_t kPayload[8] = {};
        uint8_t* data = bytes_[packets.size()].data();
        packets.push_back({data, write_segment(segment, kPayload, data)});
      }
      filter.update_load(static_cast<int64_t>(now_ns_), queue_);
      const BatchResult& result = filter.process_batch(packets, keys_);
      outcomes.insert(outcomes.end(), result.outcomes, result.outcomes + packets.size());
    }
    return outcomes;
  }
  std::vector<Outcome> process_segments(std::span<const Segment> segments) {
    return process_segments(segments, filter_);
  }
  Outcome process_segment(const Segment& segment) { return process_segments({&segment, 1})[0]; }

  uint64_t count_packets(Outcome outcome) const {
    return filter_.get_counters().packets[static_cast<size_t>(outcome)].get();
  }

  Segment draw_syn(const Address& source) {
    Segment syn = generator_.draw_syn(source.is_ipv4());
    syn.flow.source = source;
    return syn;
  }

  SynGenerator generator_{1};
  LiveKeys keys_ = generator_.draw_keys(3);
  Published<Limits> updates_;
  std::shared_ptr<FilterState> state_ = make_filter_state();
  Filter filter_{kServices, state_};
  uint64_t now_ns_ = 1000 * kSecondNs;
  QueueState queue_{};
  std::vector<std::array<uint8_t, kPacketReadSize>> bytes_{kMaxBatchSize};
};

}  // namespace syntick::test
