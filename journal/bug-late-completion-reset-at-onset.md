# A late completion was reset at a flood's onset

- **Found by** the lab's runs (`flood-onset.md`), and a model's review of eased tests.
- **Symptom:** a client that Linux had answered was reset after `connect()`, if its completion came a few seconds late: with a backlog below
  1,024, in repeated pulses, or behind a qdisc of 1,000 packets (449 of 58,000). Stock Linux does the same.
- **Cause:** Linux discards a half-open connection after 7 s if its queue is crowded, and at once if a qdisc drops the repeated SYN-ACK.
  Starting cookies earlier cannot prevent either.
- **Fix:** `linux_handshakes.hpp`. A SYN that is left to Linux reserves an entry, and the egress program fills it from the SYN-ACK and its socket. A
  completion without a socket that matches an entry opens the connection. It skips the firewall's SYN rules, which have seen the real SYN, and counts as
  Linux's. A segment that overtakes it is dropped.
- **Failed attempt** (commit df1ffb5): an entry was marked when a segment matched Linux's half-open socket. Linux completes handshakes by other paths
  too, and a model tester found six regressions, of which two served a request twice. Now the entry is erased at two points that need no
  knowledge of those paths: when any other segment from the client's address and port is passed to Linux, and when any socket sends to them. A needless erasure only
  brings back Linux's reset.
- **Cost:** a persistent map of 3.5 MiB. Each passed segment and each packet that a socket sends reads one more cache line, of 512 KiB. A host with a redirected port now
  looks up conntrack for each packet from its first handshake, not its first cookie. The time was not measured.
- **Not restored:** a handshake with Fast Open data, which the application already has; one that BPF cannot recreate (Accurate ECN, microsecond
  timestamps, an MSS below the minimum); and one whose completion Linux had ignored before it discarded the socket.
- **Tests:** `test_kernel_discarded_handshakes.py`. `test_late_completions_survive_the_onset_of_a_flood` has lost its long qdisc, and has rows for a
  backlog of 511, `pfifo_fast` and `fq_codel`. The lab's Linux nodes have the default queue length again.
