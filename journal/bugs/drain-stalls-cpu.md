# A drain stalled a CPU up to three times per second

A model developer found it while it traced [the audit's stalls](audit-clients-stall.md).

**Cause.** `drain` and `watch` of `service-route` each dumped the conntrack table once per second, only to learn whether any session was left. Linux walks the entries
of all namespaces with softirqs disabled, which took 40 to 80 ms with nine flooded fleets on the machine.

**Fix.** A poll dumps the table only once no socket has a service address. **Cost:** none. Behind NAT, each poll still dumps it.

**Test.** `test_a_drain_does_not_poll_the_conntrack_table_while_a_session_has_a_socket` in tests/linux/test_routing_recovery.py.
