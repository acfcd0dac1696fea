# A container's clients were reset on ports that they had used before `insert`

- **Found by** a model tester of the fleet's commands.
- **Symptom:** 60 of 60 were reset.
- **Cause:** behind a filter, the host of a published port never sees the SYN. The completion lay outside the old conntrack entry's window, so it was not translated, and the host reset it.
- **Fix:** a second server runs on the host; see [the design](../published-ports.md). The host needs that process: without it, the bug remains.
- **Test:** `test_port_of_a_connection_from_before_the_insertion_can_be_reused`.
