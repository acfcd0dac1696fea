// The results of the self-test, and what each means for a service.
#pragma once

#include "server/host/requirements.hpp"

namespace syntick::server {

enum class SelfTestResult : uint8_t {
  kUnknown,  // the segments were lost on their way to the steering program, as under overload
  kOpened,
  kUnroutable,  // the handoff held up to TCP, which has no route to the test's source
  // What happens to a SYN.
  kForeignAddress,
  kForwarded,       // by destination NAT
  kTranslatedHere,  // from the public endpoint, after the steering program
  kVirtualService,  // of IPVS
  kSynNotObserved,  // the completion passes netfilter, but the substitute for its SYN leaves no verdict
  // Where the completion ends, in the order of the receive path.
  kNoListener,
  kUnusableListener,
  kNotTracked,         // it lacks a Prerequisite, or its conntrack entry
  kNotAssigned,        // the steering program gave it no request socket
  kCompletionDropped,  // before the IP layer, which a SYN reaches
  kIntercepted,        // the same, and so is a SYN
  kRewritten,          // to another destination, without conntrack
  kHandoffLost,        // it lost its request socket
  kRefused,            // by the firewall or the routes, which also refuse a SYN from its source
  kAckRefused,         // by the firewall, which has accepted its SYN
  kConntrackFull,      // which explains a refusal, and passes by itself
  kNotOpened,
};

inline bool is_success(SelfTestResult result) {
  return result == SelfTestResult::kOpened || result == SelfTestResult::kUnroutable;
}

// Limits the policy of `report` for a failure, and describes that unless `report` or `host` has a problem
// already. `listener` is the service's endpoint after destination NAT.
void add_self_test_problem(SelfTestResult result, const Endpoint& listener, const Interface& interface,
                           const HostReport& host, ServiceReport& report);

}  // namespace syntick::server
