# The search among a range's listeners skipped faulty ports

- **Found by** a model tester of the operator's tools. The fix in `port-range-probes-blocked-port.md` caused it.
- **Symptom.** With the range 443-499 and an idle listener on 450, `watch` kept a filter for 30 s after 443 restarted with a listener that refuses cookies.
  A `watch` that started during a cookie fault took 17.8 s with 16 listeners, and over 40 s if they kept changing. `status` printed OK while the firewalls dropped 443.
- **Cause.** Any failed connection advanced the port and erased its outcomes, before a control could show that only cookies fail.
- **Fix.** Only a reset SYN or a failed control advances the port, and failures now count during that search, so that controls are sent. A port that has opened
  is kept while it has a listener. A failed control does not leave the range's first port (`watch-stays-on-dropped-port.md` revises both rules). The ejection takes 1.8 to 1.9 s with 16 listeners, changing or not.
- **Cost.** Ranges whose lowest listener is firewalled are searched one after another: `status` took 2.3 s for one (before, 1.8 s), and 4.3 to 4.8 s for six (1.8 s).
  An internal listener puts the fleet at risk if it is on a range's first port and dropped, and ejects the filters if it is the lowest and refuses only cookies.
- **Tests.** `test_watch_stays_on_a_listener_that_refuses_only_cookies`, `test_status_fails_if_the_firewall_drops_the_first_port_of_a_range`.

**Open.** `status` still prints OK after it skips a port that is closed on some servers, rejected, or dropped and not the first:
`test_status_fails_if_one_server_lacks_a_listener_of_a_port_range` is an expected failure. No fix was run. The probes cannot tell such a port from an internal one,
and `test_status_verifies_a_port_range_whose_lowest_listener_is_firewalled` requires OK for that. If they stayed on it, its failed controls would hide
a cookie fault on the other ports from `watch`. A fix needs outcomes and players' connection counts for each port.
