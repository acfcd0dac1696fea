# A removed half-open socket's SYN-ACK blocked its client's cookie completion

**Found by** a model tester who repeated a slow run of `test_kernel_two_issuers.py` with delays in netfilter and segments on several CPUs.

**How it showed.** Behind a stateful firewall, a client with both a half-open socket and a cookie hung for 70 to 100 s after `connect()`.

**Cause.** One CPU answered a repeated SYN from the half-open socket, while another removed that socket for the completion. The SYN-ACK reached
conntrack after the reconstructed SYN, so the new entry took Linux's sequence number, and the completion was invalid whenever the cookie was ahead
of that number. Each retransmission trusted the entry, which had seen a reply, until it expired or the client was silent for 30 s.

**Fix.** A completion that removes its own SYN's half-open socket marks its handshake, and such an entry is then resynchronized, as after a
reconstructed SYN that the listener has answered.

**Cost.** One mark for each such completion. Speed was not measured.

**Test.** `test_late_syn_ack_of_a_replaced_half_open_connection_blocks_no_client`.
 It depends on timing, so it can miss the bug.

**The slow run itself** took 185 s in a guest, before the [flow lock](completions-on-two-cpus.md). With segments on three CPUs, that build hung in 5 of 106 runs
and the one with the lock in 0 of 137. With netfilter delays too, 4 of 13 runs hung before this fix, and 0 of 80 after it. An 81st hung on Linux's own handshake, as about 1 in 80 do on stock Linux.
