# Harmless TPROXY and `ct direction` rules made a server unready

A model tester of the self-test's fixes found both. All clients were served.

**TPROXY.** The process ignored the rules before it. It now follows the rule back to a base chain, and does not count it behind a jump that may exclude the service,
or an earlier rule that may exempt it: `test_transparent_proxy_counts_only_if_clients_reach_its_rule`.

**Direction.** An allow list refused the self-test, and any `ct direction` rule got the blame. A SYN from the same source is now the control. With it, the test can also
suspect `ct status`, `ct original`, labels and iptables' `--ctdir`, whose clients hung on a ready server. For that, its completion now has the service's translation.
Tests: `test_allow_list_beside_a_harmless_rule_on_the_direction_leaves_cookies_on` and `test_server_is_not_ready_if_a_rule_on_the_direction_refuses_its_clients`.

**Cost.** On a host with NAT and such a rule, whose firewall refuses the completion, INPUT sees up to three SYNs for each port after each change of the ruleset.

**A server whose firewall also refuses that SYN stays ready.** A closed port and an allow list look the same from every address that the test may use, and the host with the
allow list works. SYNs from [real clients' addresses](self-test-misses-ports-and-sources.md) were tried, and got them banned.

**Three more rulesets.** A model tester of this fix made a working server unready with a verdict map or a drop before a TPROXY rule, and with a `ct status` rule
and an allow list that drops only ACKs. The process now reads a verdict map on the destination, protocol or interface as one rule for each element.
An earlier drop on the way to the TPROXY rule cancels it if it covers that rule's source prefix. `ct status dnat` is suspected only for a redirected service, because
it is false in both directions otherwise. The cost is one netlink dump for each such map after a change of the ruleset, on a host with TPROXY.
Tests: `test_transparent_proxy_counts_only_if_clients_reach_its_rule` and `test_allow_list_for_acks_beside_a_rule_on_translation_leaves_cookies_on`.

**Regressions of that fix.** Its model tester found three. A map with intervals counted as an exemption, and hid a TPROXY rule whose clients hung. A concatenated or `fib` map did not count,
so a rule for an interval of ports was reported falsely. An unread map now exempts the service only from a rule with an interval or a named set of ports, which restores both earlier results.
A map of 100,000 elements in an ingress chain cost a whole CPU while another set changed; maps are now read only beside TPROXY, and up to 1,024 elements.
`test_server_is_ready_if_no_client_reaches_a_tproxy_rule` has an expected failure for an unread map that exempts a named port. No test measures the CPU time.

**Open.** A drop in another base chain or by a set of sources is not followed, and any other rule on the entry is still blamed beside such an allow list. The control for that
would be an ACK with an entry in the original direction, which the self-test cannot build yet. `test_server_is_ready_if_another_chain_drops_the_proxied_sources` is an expected failure.
