// The traffic part of a scenario. Members have the names and meanings of the scenario's keys.
#pragma once

#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "base/endpoint.hpp"
#include "model/syn_layout.hpp"

namespace syntick::lab {

// Bounds every time in a plan, so that a generator always stops by itself.
inline constexpr double kMaxPlanTimeS = 6 * 3600;

struct Interval {
  double start_s = 0;
  double end_s = 0;
};

struct RateStep {
  double start_s;
  double rate;
};

struct MssWeight {
  uint16_t mss;
  double weight;
};

struct RttQuantile {
  double quantile;
  double rtt_ms;
};

// Probabilities per packet and direction.
struct PathImpairments {
  double loss = 0;
  double reorder = 0;
  double duplicate = 0;
};

struct ClientsPlan {
  std::vector<RateStep> arrival_rate;
  double burst_size = 1;
  std::vector<Prefix> source_prefixes;
  uint32_t source_count = 100'000;
  double source_zipf = 0;
  double ipv6_fraction = 0;
  std::array<double, kStackCount> stack_mix{1, 1, 1, 1, 1};
  std::vector<MssWeight> mss_mix{{1460, 1}};
  std::vector<RttQuantile> rtt_ms{{0, 0}};
  PathImpairments impairments;
  std::vector<uint32_t> request_segments{200};
  uint32_t response_bytes = 200;
  double lifetime_s = 1;
};

struct SessionsPlan {
  uint32_t count = 0;
  double request_rate = 0;
  uint32_t message_bytes = 64;
  double request_zipf = 0;
};

enum class FloodKind : uint8_t { kSyn, kReplay, kAck, kRst, kMalformed, kSynAck, kIdleConnection };
// In the order of the enumerators.
inline constexpr std::array kFloodKindNames{"syn",     "replay",         "ack", "rst", "malformed",
                                            "syn_ack", "idle_connection"};
enum class FloodLayout : uint8_t { kClientMix, kNoOptions, kUnusualOptions, kIpOptions, kPayload };
enum class FloodSource : uint8_t { kRandom, kClientAddresses, kSessionTuples };

struct FloodPlan {
  FloodKind kind = FloodKind::kSyn;
  Interval interval{};
  double rate_pps = 0;
  double pulse_on_s = 1;
  double pulse_off_s = 0;
  FloodLayout layout = FloodLayout::kClientMix;
  FloodSource source = FloodSource::kRandom;
  std::vector<Prefix> source_prefixes{};  // defaults to those of the clients
  uint64_t tuple_count = 0;               // 0: each packet draws a new tuple
  bool sent_twice = false;                // rate_pps counts both copies
  double idle_duration_s = 0;

  // False for bots, whose rate_pps counts connections.
  bool is_forged() const { return kind != FloodKind::kIdleConnection; }
  bool has_syn_flag() const { return kind != FloodKind::kAck && kind != FloodKind::kRst; }
  // The time at which `count` packets are due. It may be after the interval.
  double find_due_time_s(double count) const;
  // The number of packets due in [0, time_s].
  double count_due_packets(double time_s) const;
};

enum class ProbeMode : uint8_t {
  kDelayCompletion,
  kDropFirstSegment,
  kOtherServer,
  kReuseTuple,
  kWrongTuple,
  kOldSecret,
};
enum class ProbeExpectation : uint8_t { kAccept, kReject, kReport };

struct ProbePlan {
  Interval interval{};
  uint32_t count = 0;
  double delay_s = 0;
  ProbeMode mode = ProbeMode::kDelayCompletion;
  ProbeExpectation expected = ProbeExpectation::kAccept;
};

struct Plan {
  uint64_t seed = 0;
  double duration_s = 0;
  std::vector<Endpoint> service_endpoints;
  ClientsPlan clients;
  SessionsPlan sessions;
  std::vector<FloodPlan> floods;
  std::vector<ProbePlan> probes;
};

// Both throw InputError for an invalid value, and for any address outside the lab ranges.
Plan parse_plan(std::string_view json_text);
Plan read_plan(const std::string& path);

}  // namespace syntick::lab
