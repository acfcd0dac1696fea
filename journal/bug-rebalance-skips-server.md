# `--rebalance` left a server idle

A model tester of the routing files found it. It exited with 0, and the server had no bucket.

**Cause.** No server joins a restored group for 120 s, and the command considered only members.

**Fix.** It adds every announced server.

**Cost.** None.

**Test.** `test_rebalance_adds_a_server_to_a_restored_group_without_a_state_file` in tests/linux/test_routing_recovery.py.
