# A server that failed just after its group's creation stayed in the IPv6 group

An intermittent failure of `test_600_servers_share_the_buckets_and_keep_them` showed it, on a busy machine.

**Cause.** sync-server-groups recorded a member's BGP neighbour only in the poll after it had created the group. For a server that was gone by then,
it fell back to the MAC address, which a live server shared.

**Fix.** It records the neighbours when it creates the group. This has no cost.

**Test.** `test_a_server_that_fails_just_after_its_group_is_created_is_not_taken_for_another` in tests/linux/test_routing_recovery.py.
