# The probes of a port range moved to a port that the router blocks

- **Found by** a model tester of the fix in `bug-port-range-hides-faults.md`, which caused it.
- **Symptom.** With a router's ACL on a range's higher listeners, `watch` ejected a healthy filter, at once or when the public listener restarted.
  Without the ACL, it stayed on another port after the restart, and missed a filter that lost the public port.
- **Cause.** The self-test's arbitrary listener outranked the lowest, losses on a port that was never reachable counted against the filter, and any opened port was kept.
- **Fix.** The lowest listener comes first, also when it returns, and any failed connection advances the search. After the probes leave a port that replied,
  losses count only once a server has seen a probe on the new one.
- **Cost.** While only blocked ports listen, the range reveals no fault. A new lowest listener discards the range's outcomes.
  A command that starts while the lowest listener is blocked between the filters and the servers can still blame a filter.
- **Test.** `test_watch_returns_to_the_port_of_a_restarted_listener`.

**Leads,** from a model reviewer's reading, not reproduced. One failed connection before a port's first success moves the probes to a higher port, where they
miss the lower one's faults. And `is_port_unconfirmed` never ends if no port that has opened still listens, so a filter that breaks just as the listener moves is not blamed.
