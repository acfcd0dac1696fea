# The server on a container's host hung the clients of a port that is published to some sources

- **Found by** a model tester of the fix for [published ports](../published-ports.md). The previous release does the same, but its manual put no server on the host.
- **Symptom:** if PREROUTING refuses or exempts the self-test's addresses, 20 of 20 of a filter's clients hung; without that server, none.
- **Cause:** only the self-test selected the forwarding path, so the program waited for a verdict of INPUT.
- **Fix:** on a host with a DNAT rule, a flow also takes that path if its own conntrack entry has a translated destination that the routes forward.
  The process observes INPUT there even without a listener, because Linux forwards no SYN that is assigned to a sentinel.
- **Cost:** one array lookup for each segment whose socket is looked up. With a DNAT rule, one conntrack lookup for each cookie connection, and after
  the first forwarded one, a conntrack and a route lookup for each segment. Not measured. There is one new persistent map.
- **Tests:** `test_port_that_is_published_to_some_sources_is_served`, `test_rules_judge_each_syn_once_where_only_some_sources_are_forwarded`.
- **Without the process,** a SYN that has missed its sentinel is repeated without one: `test_port_that_is_published_to_some_sources_is_served_without_the_process`.
- **Still open,** with an expected failure. A probe's completion has no SYN, so the host still drops it: `test_completion_of_a_probe_reaches_the_container`.
- **From reading, not run:** it also misses an entry in a zone that the program does not know, and one that is flushed before the client's first data.
