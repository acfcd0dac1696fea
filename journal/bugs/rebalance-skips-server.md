# `--rebalance` left a server idle

A model tester of the routing files found it. It exited with 0, and the server had no bucket.

**Cause.** No server joins a restored group for 120 s, and the command considered only members.

**Fix.** It adds every announced server.

**Cost.** None.

**Test.** `test_rebalance_adds_a_server_to_a_restored_group_without_a_state_file` in tests/linux/test_routing_recovery.py.

A model tester of the fix found that it added a server a second time after its IPv6 next hop had changed, which reset sessions. A member that BIRD no longer
lists is now matched by its MAC address: `test_rebalance_does_not_add_a_server_again_for_its_new_next_hop`.
