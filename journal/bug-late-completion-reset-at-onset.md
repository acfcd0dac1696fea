# A late completion is reset at a flood's onset (open)

- **Found by** the lab's runs (`flood-onset.md`), and a model's review of eased tests.
- **Symptom:** a client that Linux had answered is reset after `connect()`, if its completion comes a few seconds late: with a backlog below
  1,024, in repeated pulses, or behind a qdisc of 1,000 packets (449 of 58,000). Stock Linux does the same.
- **Cause:** Linux discards a half-open connection after 7 s if its queue is crowded, and at once if a qdisc drops the repeated SYN-ACK.
  Starting cookies earlier cannot prevent either.
- **Attempt, undone** (commit df1ffb5): the egress program recorded each SYN-ACK of Linux's half-open sockets for 120 s, with the negotiated
  options, in a map of 4 MiB. A completion without a socket that matched a record was admitted like a cookie's. One that reached Linux's own socket
  marked the record. That served the late clients.
- **Why it was undone:** a redirected port's completion has no socket on its own tuple, so all of its clients hung until translated SYN-ACKs were
  left out. A model tester of the change then found six more regressions. Two served a request twice without a flood, which is worse than this bug.
- **Another attempt needs:** to mark the record on every path by which Linux completes a handshake, also for a segment that follows a recent one;
  to record only SYNs that the program passed; to handle a client's RST; and not to count a restored handshake as a filter's cookie, or
  show its SYN to the firewall a second time.
- **Test:** `test_late_completion_opens_the_negotiated_connection` in `test_kernel_discarded_handshakes.py`, an expected failure.
