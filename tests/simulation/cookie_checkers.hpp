// The checkers of P1, P3 and P5. They hand packets straight to nodes, so each result has one cause.
#pragma once

#include <set>

#include "simulation/fleet.hpp"

namespace syntick::simulation {

// P1: takes a cookie from one node, holds it for up to 120 s and presents it to another.
class GenuineCookieChecker {
 public:
  GenuineCookieChecker(Context& context, Fleet& fleet);

  void check_issuer(Node& issuer);

 private:
  void check_replay(Node& validator, const Segment& completion);

  Context& context_;
  Fleet& fleet_;
};

// P3: a forger who knows the format derives completions from a genuine one.
class ForgeryChecker {
 public:
  ForgeryChecker(Context& context, Fleet& fleet);

 private:
  void check_node(Node& node);
  Segment forge_completion(const Node& node, Segment completion);

  Context& context_;
  Fleet& fleet_;
  uint32_t accepted_count_ = 0;
};

// P5: checks the published expiry against true time, and presents fresh cookies under replaced keys.
class ExpiryChecker {
 public:
  ExpiryChecker(Context& context, Fleet& fleet);

  void observe_master_change(const Keyring& previous_master);

 private:
  struct ReplacedKey {
    BaseKey key;
    int64_t generation;  // the first that limits the key
    int64_t expiry_unix_time_ms;
    int64_t publication_time_ms;
    std::set<const Node*> expired_nodes{};
  };

  void check_expiry_time(int64_t expiry_unix_time_ms);
  void check_node(ReplacedKey& replaced, Node& node);

  Context& context_;
  Fleet& fleet_;
  std::deque<ReplacedKey> replaced_keys_;
};

}  // namespace syntick::simulation
