# A late completion was reset at a flood's onset

- **Found by** the lab's runs (`flood-onset.md`), and a model's review of eased tests.
- **Symptom:** a client that Linux had answered was reset after `connect()`, if its completion came a few seconds late: with a backlog below
  1,024, in repeated pulses, or behind a qdisc of 1,000 packets (449 of 58,000). The onset's test had hidden the last case with a long qdisc.
- **Cause:** Linux discards a half-open connection after 7 s if its queue is crowded, and at once if a qdisc drops the repeated SYN-ACK.
  Starting cookies earlier cannot prevent either.
- **Fix:** the egress program records each SYN-ACK of Linux's half-open sockets for 120 s, with the negotiated options. A completion that has no socket
  and matches a record on its flow and both numbers is admitted like a cookie's, so the firewall, the accept queue and the replay set apply. A
  completion that reaches Linux's own socket marks the record, so its replay opens nothing. The table is indexed by Linux's sequence number, and
  a forged ACK is hashed only if it guesses that.
- **Cost:** a persistent map of 4 MiB for 131,072 handshakes. Each handshake of Linux costs a SipHash and two buckets' cache misses, and each ACK
  without a socket or a cookie one bucket's. A forger who knows a flow and its client's number has the same 2^-32 as against Linux.
- **Left:** Fast Open and MPTCP handshakes, an MSS below a cookie's minimum, a later segment that overtakes the first, and a completion that Linux
  ignored for a full accept queue before it discarded the handshake. All fare as on stock Linux.
- **Tests:** `test_kernel_discarded_handshakes.py`. `test_late_completions_survive_the_onset_of_a_flood` has lost its long qdisc, and has a row
  with a backlog of 128.
