# A full disk stopped the router's scripts

Model testers of the routing files and of the keys found it. No dead server was removed, and an ejection withdrew every filter.

**Cause.** A failed write of the state file ended sync-server-groups, and each restart began a new grace period. A block needed a new file.

**Fix.** The write is logged and retried. filter-route writes a block's text whenever it reads a filter's state, and sets the block with a
hard link.

**Cost.** One small file per filter in /etc/bird.

**Test.** `test_a_filter_is_ejected_after_a_disk_fault` in tests/linux/test_routing_recovery.py. Also
`test_rebalance_adds_a_server_to_a_restored_group_without_a_state_file`.

A model tester of the fix found that an empty block file, as a power loss may leave, was then never written again. It is now replaced.
