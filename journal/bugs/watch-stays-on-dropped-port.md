# `watch` stayed on a range's dropped port, and missed refused cookies

- **Found by** a model tester of the operator's tools. The fix in `port-range-search-hides-faults.md` caused it.
- **Symptom.** The servers' firewalls dropped an internal listener on a range's first port (5 of 5 runs), or one that had opened before its restart (2 of 2).
  A running `watch` then kept a filter for all 15 s of a cookie fault on the players' port.
- **Cause.** `should_advance_port` never left the first port or one in `opened_ports`. The failed controls there discarded every refused cookie as evidence.
- **Fix.** A failed control advances the port unless a connection has opened since the probes moved there. Only `insert` and the first report of `status` keep the first port.
  The tester measured 1.0 to 2.3 s to the ejection.
- **Cost.** `watch` no longer keeps reporting such a port if another of the range opens.
- **Test.** `test_watch_leaves_a_dropped_listener_of_a_port_range`.
