# A firewall reload ended a drain

A model tester of the routing files found it. The drained server was announced again, and its shutdown ended a third of the sessions.

**Cause.** The nftables table was the drain's only record.

**Fix.** A file in /run records the drain, and `watch` and `drain` restore the table from it, under a lock.

**Cost.** None. Connections that open before the next poll prolong the drain.

**Test.** `test_a_drain_outlasts_a_firewall_reload_and_a_restart_of_watch` in tests/linux/test_routing_recovery.py.

A model tester of the fix found that a drain from before the upgrade had no flag. The table now sets it:
`test_a_drain_of_the_previous_release_outlasts_a_firewall_reload`.
