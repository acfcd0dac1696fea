// Rotates the keyring again and again with the production steps, as `syntick keys rotate` does.
#pragma once

#include "fleet/rotation/rotation.hpp"
#include "simulation/fleet.hpp"

namespace syntick::simulation {

class Operator {
 public:
  Operator(Context& context, Fleet& fleet);

  // Called with the previous master copy, before the new one is published.
  std::function<void(const Keyring&)> on_master_change;

 private:
  void poll_nodes();
  void rotate_in_emergency();
  void replace_master(Keyring keyring);

  Context& context_;
  Fleet& fleet_;
  int64_t clock_offset_ms_;
  int64_t resume_time_ms_;
};

}  // namespace syntick::simulation
