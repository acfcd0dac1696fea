# `drain` refused nobody on a container's host, and `withdraw` reset sessions

- **Found by** model testers of the routing examples and of the fleet's commands.
- **Symptom:** a withdrawn host accepted 30 to 34 sessions, which were then reset. `withdraw` also counted 0 of 20 sessions on reused ports.
- **Cause:** behind a filter, the host of a published port never sees the SYN. The drain's rule matches SYNs, and the count reads the states of conntrack entries, which stay closed without one.
- **Fix:** a second server runs on the host; see [the design](../published-ports.md). The host needs that process: without it, the bug remains.
- **Test:** `test_withdrawn_host_accepts_no_session`, `test_withdraw_counts_sessions_on_reused_ports`.
