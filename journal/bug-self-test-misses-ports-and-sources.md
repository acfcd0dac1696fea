# The self-test missed a published port in a range, and TPROXY for some sources

A model tester of host setups found both. The server was ready, and all cookie clients of that port or those sources failed.

**Cause.** The test used one port of each service, and one source address.

**Fix.** With a PREROUTING chain, it also tests a range's listening ports and its first 64 ports, the least recently tested first. It also traces
a SYN from each source prefix that a TPROXY or DNAT rule names. Treating every TPROXY rule as an obstacle would have made working hosts unready.

**Not fixed.** Sources that a set, another rule or iptables-legacy selects. Finding those needs the [interpreter](firewall-rules.md) that was deleted.

**Cost.** Up to 10 ms for each range in a round, and PREROUTING sees one SYN for each such port and source.

**Tests.** `test_published_port_in_a_range_is_found` and `test_transparent_proxy_for_some_sources_is_found` in tests/linux/kernel/test_kernel_netfilter.py.
