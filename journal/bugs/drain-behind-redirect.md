# A drain behind REDIRECT reset every session

A model tester of the routing files found it. `drain` and `withdraw` counted no session.

**Cause.** Both the count and the rule that refuses SYNs looked for the service address after NAT had replaced it.

**Fix.** The count includes the connections that conntrack has translated from a service address, and the rule precedes NAT.

**Cost.** Each count dumps the conntrack table, once per second during a drain that has [no other session](drain-stalls-cpu.md).

**Test.** `test_drain_and_withdraw_see_redirected_sessions` in tests/linux/test_routing_recovery.py.

The first fix missed the connections that a cookie had opened, whose conntrack entries are reversed: a model tester of the fix had 30 of 30 reset. Both
directions of an entry are now read, and the test has rows with cookies.
