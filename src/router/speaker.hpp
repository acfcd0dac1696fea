// The BGP speaker of a Linux router, as packaging/examples/routing configures it.
#pragma once

#include <memory>
#include <set>
#include <string>

namespace syntick::router {

// Every function throws if the speaker does not answer within 2 s, or refuses.
class Speaker {
 public:
  virtual ~Speaker() = default;

  // Both include the address of each such node from which the router accepts a route.
  virtual std::set<std::string> list_routed_filters() const = 0;
  virtual std::set<std::string> list_routed_servers() const = 0;
  // `addresses` are the filters whose block files have changed. Those in `blocked_addresses` have a block.
  virtual void apply_blocks(const std::set<std::string>& addresses,
                            const std::set<std::string>& blocked_addresses) const = 0;
};

// `directory` has the speaker's control sockets.
std::unique_ptr<Speaker> make_bird_speaker(const std::string& directory);
std::unique_ptr<Speaker> make_frr_speaker(const std::string& directory);

}  // namespace syntick::router
