# An aborted client was never reset

A model tester of the server found it. A client that had lost the server's last data answered its RST with one challenge ACK. With the
process dead 30 of 30 then hung, and on a busy server 27.

**Cause.** That ACK needed a search, whose budget ordinary stray segments had used up, or a third transmission, which a bare ACK never has.

**Fix.** The egress program remembers the window of each connection that the host resets. A segment in it goes straight to Linux, and uses
no budget.

**Cost.** 640 KiB, and one more table lookup for each segment without a socket. A collision among the 32,768 entries falls back on the
search.

**Tests.** `test_challenge_ack_after_an_abort_is_reset_without_the_process`.
