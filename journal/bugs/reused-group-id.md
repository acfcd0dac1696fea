# Two losses of carrier merged two addresses' groups

A model tester of the routing files found it. One address had no route for 118 s, and sessions were then reset.

**Cause.** A group's id was reserved only when a later poll saw the group. If Linux deleted it first, the other address got the same id.

**Fix.** The id is reserved when it is allocated.

**Cost.** None.

**Test.** `test_the_id_of_a_group_that_no_poll_has_seen_is_not_reused` in tests/linux/test_routing_recovery.py.
