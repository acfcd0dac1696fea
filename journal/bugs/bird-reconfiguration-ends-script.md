# `birdc configure` could end `sync-server-groups`

- **Found by** a test of the fleet commands on a loaded machine, whose router never got its groups.
- **Cause:** BIRD ends a `show route` that a reconfiguration interrupts with code 8004, and the script exited on every error code. Until its restart, no
  server joined or left, and a suspension expired.
- **Fix:** it discards that reply and repeats the command. **Cost:** none.
- **Test:** `test_a_reply_that_a_reconfiguration_interrupts_is_requested_again`, with a scripted socket, because a test cannot time the interruption.
