// A whole fleet on a virtual clock and network, with one checker for each promise of docs/guarantees.md.
// The same options give the same run on every machine.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

namespace syntick::simulation {

enum class Promise : uint8_t { kP1 = 1, kP2, kP3, kP4, kP5, kP6, kP7, kP8, kWatch };

inline std::string get_name(Promise promise) {
  return promise == Promise::kWatch ? "Watch" : "P" + std::to_string(static_cast<int>(promise));
}

// A deliberate defect around the production code, which a checker must detect.
enum class Defect : uint8_t {
  kNone,
  kUnconfirmedSteps,       // the operator takes rotation steps without waiting for the nodes
  kUnstableRouting,        // the router's choice of server depends on the number of filters
  kLeakedSecret,           // the forger holds the active key
  kRewrittenCookies,       // a middlebox changes the sequence number of the filters' SYN-ACKs
  kLateExpiry,             // the operator adds 1 s to the rotation time
  kSynTable,               // nodes store each SYN
  kRouteFollowsReadiness,  // a server is withdrawn after 15 s without readiness, as in version 0.1.0
  kUncheckedInsertions,    // the operator inserts filters whatever the nodes report
  kNoEjections,            // no decision of `watch` takes effect, as in version 0.1.0
};

struct Options {
  uint64_t seed = 1;
  uint32_t server_count = 200;
  uint32_t filter_count = 4;
  int64_t duration_ms = 400'000;  // of new connections and faults; the run continues until sessions end
  Defect defect = Defect::kNone;
  std::optional<Promise> stop_at_violation{};  // ends the run early
  uint64_t standby_rate = 0;
  uint32_t extra_service_count = 0;  // on the IPv4 address; only probes use them
  // Each run draws its network from these limits.
  double max_loss_probability = 0.02;
  int64_t max_jitter_ms = 80;
  bool mixes_flood_syns = true;  // into the batch of each packet that is no probe's
};

struct Report {
  std::map<Promise, std::string> violations;     // the first of each promise
  std::map<std::string, uint64_t> event_counts;  // what the run exercised
  uint64_t packet_digest = 0;                    // of every routed packet and its time

  bool operator==(const Report&) const = default;
};

Report run_simulation(const Options& options);

}  // namespace syntick::simulation
