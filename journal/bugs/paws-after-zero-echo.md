# Open: after a zero timestamp echo and a long silence, the client may discard the server's segments

A model review of the manual's limits found it. The server must have sent nothing for at least 34 minutes. After a day, about 4% of such connections are affected (calculated).

**Cause.** The server [starts from the latest TSval](../first-rtt-sample.md#the-margin-after-a-zero-echo) that the SYN-ACK can have had. That may be almost half of the
timestamp space ahead, so its clock later appears to be behind.

**Partial fix.** The confirming copy of such a bare completion becomes a keepalive, so Linux sends an ACK at once, which moves the client's reference forward.
Test: `test_zero_echo_draws_an_ack_that_advances_the_paws_reference`.

**Still open** if that ACK is lost. Only a timer for each connection could repeat it, and the client confirms nothing.

**Test.** `test_timestamp_passes_paws_after_an_idle_day` is an expected failure. It extrapolates the server's first timestamp; no real client was left idle.
