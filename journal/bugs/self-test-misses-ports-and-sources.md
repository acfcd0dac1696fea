# The self-test missed a published port in a range, and TPROXY for some sources

A model tester of host setups found both. The server was ready, and all cookie clients of that port or those sources failed.

**Cause.** The test used one port of each service, and one source address.

**Fix, for ports.** With a PREROUTING chain, it also tests a range's listening ports and its first 64 ports, the least recently tested first. A failure
of one of those stops the server's own cookies, but the other ports still accept a filter's.

**Failed attempt, for sources.** It traced a SYN from each source prefix that a TPROXY or DNAT rule names. A model tester showed that those SYNs
got a real client banned by a rate limit, and that one diverted source turned the whole service off. It was undone.

**Cost.** Up to 10 ms for each range in a round, and PREROUTING sees one SYN for each such port.

**Test.** `test_published_port_in_a_range_is_found` in tests/linux/kernel/test_kernel_netfilter.py.

**Second fix.** The process reads the destination of each TPROXY and DNAT rule, and sends no further SYN from a client's address. A range's port that
a rule names is tested. A TPROXY rule that names the service, for some sources or behind a rule that refuses the test, makes the server unready, so
Linux answers. A filter's cookie cannot work there, because TPROXY replaces the request socket. It also reads a rule's own list of ports. iptables-legacy and rules with further conditions are still missed.
Tests: `test_published_port_at_the_end_of_a_long_range_is_found`, `test_allow_list_hides_no_transparent_proxy` and
`test_transparent_proxy_for_a_set_of_sources_serves_its_clients`.
The expected failure `test_transparent_proxy_with_a_further_condition_is_reported` shows the gap.

**Third fix.** It also reads intervals of ports and named sets, and tests the first port of each interval that the service has. A named set never excludes a service from a rule, because
packets may fill it without a notification. That costs one netlink dump for each such rule after a change of the ruleset. Test: `test_transparent_proxy_is_found_by_a_set_or_interval_of_ports`.
