# A server stopped shedding once the flood starved its process

A model reviewer found it by reading. With the process stopped, shedding ended after 1 s: 82 of 400 SYNs were shed.

**Cause.** Only the process renewed the limit.

**Fix.** A shed SYN renews it too, for up to a minute after the process's last heartbeat. **Cost:** a dead process's last limit stays that
long, while SYNs exceed it.

**Test.** `test_shedding_lasts_as_long_as_the_flood_that_starves_the_process`.

**Open.** A receive ring that overflows drops completions before any program sees them, and a client that waits for a greeting then hangs.
Only a repeated SYN-ACK would help it, which needs state for each SYN.
`test_greeting_follows_a_completion_that_an_overloaded_queue_has_dropped` is an expected failure. The overload was not measured again.
