# A container's session on the port of an aborted one died after 10 s of silence

- **Found by** a model tester of the fleet's commands.
- **Symptom:** 30 of 30 sessions lost the server's next data and were reset.
- **Cause:** behind a filter, the host of a published port never sees the SYN. Only a SYN replaces a closed conntrack entry, so the session used the old one, which expires after 10 s.
- **Fix:** a second server runs on the host; see [the design](../published-ports.md). The host needs that process: without it, the bug remains.
- **Test:** `test_session_on_the_port_of_an_aborted_one_outlasts_the_old_entry`.
