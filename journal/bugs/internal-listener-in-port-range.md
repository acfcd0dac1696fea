# An internal listener in a port range causes false alarms (open)

A model tester of the operator's tools found these. The fix in `port-range-search-hides-faults.md` caused them. No client failed in any run.

| Listener | Symptom | Expected failure |
|---|---|---|
| On the first port, dropped | `status` says that some players are not getting in (6 of 6 runs) | `test_status_reports_connecting_players_beside_an_internal_first_port` |
| On the first port, rejected | `status` says `Not verified` once the filter is inserted (10 of 10) | `test_status_verifies_a_port_range_with_an_internal_first_port` |
| The lowest, with a TCP-MD5 key | `watch` ejects the filter (2 of 2); the servers report that they are not ready | `test_watch_blames_no_filter_for_an_internal_listener_of_a_port_range` |

- **Cause.** The probes cannot tell an internal listener from a faulty one that players use. `status` stays on a first port whose controls fail, and every command stays on a port that refuses only cookies.
- **No fix was run.** Leaving those ports was the earlier behavior, which hid real faults: `test_status_fails_if_the_firewall_drops_the_first_port_of_a_range` and
  `test_watch_stays_on_a_listener_that_refuses_only_cookies` require the present one. A fix needs outcomes and players' connection counts for each port.
- The second test's rule spares SYNs. With a rule for every segment, `status` verified the range in 1 of 2 runs, presumably because a reset SYN advanced the port.
