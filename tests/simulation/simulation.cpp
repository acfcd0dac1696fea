#include "simulation/simulation.hpp"

#include "simulation/clients.hpp"
#include "simulation/cookie_checkers.hpp"
#include "simulation/operator.hpp"
#include "simulation/watchers.hpp"

namespace syntick::simulation {

Report run_simulation(const Options& options) {
  Context context(options);
  Fleet fleet(context);
  FaultInjector faults(context, fleet);
  Operator fleet_operator(context, fleet);
  Watchers watchers(context, fleet, faults);
  Clients clients(context, fleet, faults);
  GenuineCookieChecker genuine_cookie_checker(context, fleet);
  ForgeryChecker forgery_checker(context, fleet);
  ExpiryChecker expiry_checker(context, fleet);
  // The last cookie under a node's old keyring is the one most at risk.
  fleet.before_keyring_change = [&](Node& node) { genuine_cookie_checker.check_issuer(node); };
  fleet_operator.on_master_change = [&](const Keyring& previous) {
    expiry_checker.observe_master_change(previous);
  };

  while (context.get_time_ms() < options.duration_ms + kSessionTimeoutMs) {
    context.run_until(context.get_time_ms() + 1000);
    if (options.stop_at_violation && context.report.violations.contains(*options.stop_at_violation)) break;
  }
  clients.check_success_rate();
  return context.report;
}

}  // namespace syntick::simulation
