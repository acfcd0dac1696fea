# `withdraw` reset the sessions of the next 2 s

A model tester of the routing files found it. 20 of 80 new sessions were reset.

**Cause.** The server accepted connections until the router acted on the withdrawal.

**Fix.** Without `--force`, `withdraw` starts a drain and counts again before it withdraws.

**Cost.** The server refuses connections until `announce` or a reboot.

**Test.** `test_a_withdrawn_server_accepts_no_session_until_it_announces` in tests/linux/test_routing_recovery.py.

A model tester of the fix found that a `drain` that was cancelled while it waited for the router exited with 0. It now checks again:
`test_a_drain_that_is_cancelled_after_its_withdrawal_fails`.
