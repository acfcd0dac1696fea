# The probes of a port range moved to a port that the router blocks

- **Found by** a model tester of the fix in `port-range-hides-faults.md`, which caused it.
- **Symptom.** With a router's ACL on a range's higher listeners, `watch` ejected a healthy filter, at once or when the public listener restarted.
  Without the ACL, it stayed on another port after the restart, and missed a filter that lost the public port.
- **Cause.** The self-test's arbitrary listener outranked the lowest, losses on a port that was never reachable counted against the filter, and any opened port was kept.
- **Fix.** The lowest listener comes first, also when it returns, and any failed connection advances the search. After the probes leave a port that replied,
  losses count only once a server has seen a probe on the new one.
- **Cost.** While only blocked ports listen, the range reveals no fault. A new lowest listener discards the range's outcomes.
  A command that starts while the lowest listener is blocked between the filters and the servers can still blame a filter.
- **Test.** `test_watch_returns_to_the_port_of_a_restarted_listener`.

**Open.** A model reviewer found two missed faults by reading, and a model developer reproduced both. Each has an expected failure.

- A failed control before a port's first success moves the probes to a higher port, where they miss the lower one's faults:
  `test_watch_returns_to_the_lowest_listener_of_a_port_range_after_its_failure`. No fix was tried. It needs outcomes for each port, where there is one port for each service.
- `is_port_unconfirmed` never ends if no port that has opened still listens, so a filter that breaks just as the listener moves is not blamed:
  `test_watch_finds_a_fault_that_starts_as_the_listener_of_a_port_range_moves`.
- **Attempt for the second, undone.** A filter's record of a probe also confirmed the port. That test then passed, but with the ACL of
  `test_watch_returns_to_the_port_of_a_restarted_listener` on the servers' link, `watch` ejected a healthy filter. The probes of both cases have the same results.
