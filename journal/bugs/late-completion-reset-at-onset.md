# A late completion was reset at a flood's onset

Superseded in 0.4.0 by [one sequence number](../one-sequence-number.md).

- **Found by** the lab's runs (`flood-onset.md`), and a model's review of eased tests.
- **Symptom:** a client that Linux had answered was reset after `connect()`, if its completion came a few seconds late: with a backlog below
  1,024, in repeated pulses, or behind a qdisc of 1,000 packets (449 of 58,000). Stock Linux does the same.
- **Cause:** Linux discards a half-open connection after 7 s if its queue is crowded, and at once if a qdisc drops the repeated SYN-ACK.
  Starting cookies earlier cannot prevent either.
- **Fix:** `linux_handshakes.hpp`. A SYN that is left to Linux reserves an entry, and the egress program fills it from the SYN-ACK and its socket. A
  completion without a socket that matches an entry opens the connection. It meets the firewall as a cookie does, and counts as
  Linux's. This needs a hold, or a crowded queue in the last 120 s, so plain use is stock Linux's. A segment that overtakes it is dropped.
- **Failed attempt** (commit df1ffb5): an entry was marked when a segment matched Linux's half-open socket. Linux completes handshakes by other paths
  too, and a model tester found six regressions, of which two served a request twice. Now the entry is erased at two points that need no
  knowledge of those paths: when any other segment from the client's address and port is passed to Linux, and when any socket sends to them. A needless erasure only
  brings back Linux's reset.
- **Cost:** a persistent map of 4.5 MiB. Each passed segment and each packet that a socket sends reads one more cache line, of 512 KiB. A host with a redirected port now
  looks up conntrack for each packet from its first handshake, not its first cookie. The time was not measured.
- **Regressions:** a [banned client](restored-handshake-skipped-ban.md) and a [request served twice](restored-handshake-served-twice.md).
- **A late copy of the SYN** replaced the entry, and its client hung, as a model tester found. The entry now keeps the first SYN-ACK's number too, and
  its completion replaces the second half-open socket.
- **Open,** as expected failures of `test_late_completion_is_served_despite_an_obstacle`:
  - A host with [a second interface](restored-handshake-served-twice.md).
  - Accurate ECN, for which `bpf_sk_assign_tcp_reqsk` has no attribute.
  - A completion that Linux ignored before the discard. The failed attempt tried to tell it from one that opened a connection.
  - An MSS below the minimum, with which Linux assigns no socket. A model tester saw 20 of 20 clients reset at 535 and none at 536; stock Linux resets them too.
- **Also not restored,** and untested: microsecond timestamps, and a redirected port after its conntrack entry has expired.
  Fast Open was listed by mistake: its handshake has a full socket, which Linux keeps (`test_fast_open_handshake_is_not_discarded`).
- **Tests:** `test_kernel_discarded_handshakes.py`. `test_late_completions_survive_the_onset_of_a_flood` has lost its long qdisc, and has rows for a
  backlog of 511, `pfifo_fast` and `fq_codel`. The lab's Linux nodes have the default queue length again.
- **At the end of `detach`,** a model tester saw late completions reset. Linux answers every SYN in the drain, and nothing restores its handshakes afterwards. With a backlog of 128
  and completions 9 s late, 62 of the 180 across the end were reset, against 56 on stock Linux; under a SYN flood, 2 against 2.
