# Harmless TPROXY and `ct direction` rules made a server unready

A model tester of the self-test's fixes found both. All clients were served.

**TPROXY.** The process ignored the rules before it. It now follows the rule back to a base chain, and does not count it behind a jump that may exclude the service,
or an earlier rule that may exempt it: `test_transparent_proxy_counts_only_if_clients_reach_its_rule`.

**Direction.** An allow list refused the self-test, and any `ct direction` rule got the blame. A SYN from the same source is now the control. With it, the test can also
suspect `ct status`, `ct original`, labels and iptables' `--ctdir`, whose clients hung on a ready server. For that, its completion now has the service's translation.
Tests: `test_allow_list_beside_a_harmless_rule_on_the_direction_leaves_cookies_on` and `test_server_is_not_ready_if_a_rule_on_the_direction_refuses_its_clients`.

**Cost.** On a host with NAT and such a rule, whose firewall refuses the completion, INPUT sees up to three SYNs for each port after each change of the ruleset.

**A server whose firewall also refuses that SYN stays ready.** A closed port and an allow list look the same from every address that the test may use, and the host with the
allow list works. SYNs from [real clients' addresses](bug-self-test-misses-ports-and-sources.md) were tried, and got them banned.

**Open.** A model tester of this fix made a working server unready with three more rulesets: a verdict map or a drop before a TPROXY rule, and a `ct status` rule
with an allow list that drops only ACKs. No fix has been tried. `test_server_is_ready_if_no_client_reaches_a_tproxy_rule` is an expected failure for the first.
