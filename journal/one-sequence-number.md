# One sequence number: the cookie in Linux's SYN-ACKs

## The problem

In 0.3.0 Linux numbered its own SYN-ACKs without a flood, and a filter or a flooded server used the cookie. A client that repeats its SYN across a change of
the issuer got two numbers, and a Linux NAT follows only one. With 1.3 s between the client and its NAT, 100 of 100 clients connected and then hung or were reset
([the bug](bugs/repeated-syn-across-operation.md)).

0.3.0 worked around it wherever it could foresee a change: slots that were held on cookies, probes that started them, waits in `insert`, `remove` and `watch`, and a
table from which it restored the handshakes that Linux had discarded. Unannounced changes still failed (F1, F2, C3), and the workarounds had rows of their
own (S13, S14). Session forwarding also needs any server to accept any completion.

## Options

The figures in this section are prototypes', from Linux 7.3 and IPv4, with 100 kernel clients behind a Linux NAT.

**Ordered cookies**, so that the second number is always after the first. They fix nothing. Conntrack adopts any SYN-ACK that directly follows a repeated SYN,
so a lost or overtaken SYN-ACK is harmless with any two numbers. If the first is still between the NAT and the client, offsets of 0, +1,000 and +60,000 succeed, and
+70,000, +2^24, -1,000 and random ones all fail. An offset within one window would let the holder of an expired cookie guess the next at 2^-16. Linux's own cookies fail
there too, at each minute's change.

**Setting Linux's number.** BPF cannot write a request socket's ISN, in 6.12 or 7.3. A TIME_WAIT socket made with `TCP_REPAIR` can (100 of 100), but every SYN would cross
the process, and one number with two window scales is ambiguous.

**`always` as the default**, or **rewriting Linux's SYN-ACK**:

| Clients served, of 100, without a flood | 0.3.0's `auto` | `always` | Rewriting |
|---|---|---|---|
| Insertion, first SYN-ACK lost, NAT beside the server | 35 | 100 | 100 |
| Insertion, 1.3 s to the NAT | 47 to 65 | 100 | 100 |
| Removal before any completion, the same | 7 | 100 | 100 |
| Change of the slot, the same | 100 | 0 | 100 |
| End of a held slot, the same | 0 | 0 | 100 |
| Insertion at a change of the slot, the same | 67 | 0 | 62 |
| Lost last ACK with a greeting; SYN ban; `TCP_MAXSEG`; Fast Open; deferred accept (each) | 100 | 0 | 100 |
| µs per connection, without / with a firewall (stock: 27 / 32) | 30 / 37 | 32 / 45 | 38 / 50 |

The prototype's author advised offering it as a mode, because it exposes every client to a cookie's opening to protect a few. It is the default all the same:
forwarding needs it, and only a default lets the workarounds go.

## The design

1. The ingress program computes the cookie for a SYN that it leaves to Linux, and stores its TCP header by flow. It cannot be computed at egress: the rules and
   `TCP_MAXSEG` change the half-open socket's MSS, which selects the profile, and a retransmission may be in the next slot.
2. The egress program decides at the first SYN-ACK, when the rules have passed the SYN and the listener is known, also behind REDIRECT. It replaces the header of that one and
   of each retransmission. The cookie covers neither the window nor the server's MSS, so those stay Linux's.
3. The completion removes the half-open socket with an RST, and opens the connection like any cookie. The RST cannot be avoided: `tcp_v4_syn_recv_sock` refuses a
   tuple that is in the hash table, and only an iterator may call `bpf_sock_destroy`.

The table is an LRU hash. A direct-mapped array would be cheaper, but at 1,000 handshakes in flight 1.5% would collide, and be counted twice by a limit.

## What a cookie's opening loses, and what is kept

| | Kept? |
|---|---|
| The client's MSS and scale | Yes, from the half-open socket and the SYN, so a clamp on the SYN applies. |
| The first RTT sample | With timestamps: the entry has the first SYN-ACK's time. After 1 s a retransmission may be the one that was answered, so the cookie's estimate of 100 to 1,000 ms is used, which also fixes S25. Without timestamps there is no way: `bpf_sk_assign_tcp_reqsk` zeroes `snt_synack`, and Linux ignores an echo unless timestamps were negotiated. |
| The mark of `tcp_fwmark_accept` | Yes, on the opening ACK. |
| Independence from keys | Yes. The entry validates the completion while its socket exists, so a revocation or the lease's end resets nobody. The holder of a stolen key gains only handshakes that began before the revocation. |
| A full accept queue | Yes: the completion is dropped and the socket stays. Holding it would need the process. |
| A later segment that overtakes the completion | Yes: a bare ACK is sent ahead of it. |
| The server's scale; scaling for an unusual client without timestamps; ECN without timestamps | No. A filter's SYN-ACK has the same number, so the completion does not tell which of two offers the client took. |

Keeping Linux's number for those clients was the alternative. It would have kept their window above 64 KiB, but no peer could complete their handshakes.
It would also turn a slower connection (G3) into one that a route change can end (F1), and would be the only way to a first RTT sample, for every Windows client.

## The prototype's regressions, and others

- **A delayed completion after the client's RST opened a connection** (two tests), because a cookie needs no half-open socket. That RST now records the completion as used.
- **A completion on an interface without the program was reset.** Attaching to every interface is too late for one that has just appeared, and a rollback would leave those programs
  behind. Instead the egress program turns Linux's RST, whose number is the cookie, back into the completion. The segment's data is lost and repeated. A rule that drops INVALID
  leaves no RST, so that client hangs; the interface must be listed.
- **A client that reuses its port and ISN within a slot** gets the same cookie, which the replay memory refuses. The SYN now checks that memory, and such a handshake keeps Linux's number.
- **A rule that drops RSTs**, common in recipes against floods, would make every connection wait for the process to destroy the socket. After one such failure, or a dropped
  opening ACK, Linux keeps its numbers for 60 s. Whoever can trip such a rule can thus bring back 0.3.0's exposure, but fails no client by that.
- **`detach --force`, and a restart without a service,** reset the handshakes in flight, which 0.3.0 had left to Linux. I had taken the first for S21's limit, until
  `test_no_fault_of_syntick_or_bird_moves_a_session` failed. `--force` now waits up to 5 s for those handshakes, and a segment for another port costs one lookup in the table.
- **`flush ruleset` beside NAT, with a process that has just paused,** hung new clients: their opening needs a table of the process. No SYN-ACK is rewritten while that is missing.
- **A new ruleset that refuses every opening** hung the clients that connected before the self-test noticed (16 of 16, found by a model tester), because their half-open socket was already gone.
  Rewriting now waits until the self-test has a final result for the current nftables generation, about 0.5 s after any change, also of a set. Waiting for one round was not enough: it ignores a first silent failure.
  Linux 6.12 hides the generation, and iptables-legacy has none,
  so the window remains there, as it does for the handshakes in flight at the change.
- The prototype took any difference in the header's size for Fast Open. Its option is missing from a retransmission, which then got the cookie. The first SYN-ACK now decides for all.

## Cost

`bench/run server` needs 14 cores, and four were free, so these are smaller runs on a busy shared machine, with Linux 7.3 and veths.

CPU time of one thread that connects, accepts, sends a request and aborts, both ends included, in µs. Medians of 200 alternating batches of 100, with the quartiles of the excess:

| Ruleset | Stock Linux | 0.3.0, above stock | Rewriting, above stock |
|---|---|---|---|
| None | 55 | 9 (6 to 13) | 21 (16 to 26) |
| Stateful firewall | 58 | 11 (5 to 15) | 35 (27 to 44) |
| The same with a NAT chain | 65 | 10 (8 to 12) | 47 (44 to 50) |

That machine was about half as fast as the prototype's, so the first two rows agree with its 8 and 13 µs above 0.3.0. With the benchmark's nginx testbed cut down to one server core, in three rounds,
stock Linux served 16,950 connections/s, 0.3.0 0.98 of that (0.82 to 1.04), and rewriting 0.85 (0.65 to 0.98). **The goal of 0.9 is missed.**

The profile is flat. Without rules, the steering program has 14% of the server's core, in which the largest parts are the RST with its requeued copy (3%) and the SYN's entry (1.7%). The cost is the number
of passes through the stack: the RST and two copies of the completion, three more segments to move conntrack from Linux's number to the cookie, and more beside NAT. Only a kernel that lets
BPF set a request socket's ISN would remove them. No optimization was tried.

## What stays

- **A repeat under another slot key** gets two numbers from stateless nodes: across a change of the slot, with skewed clocks, or while a node has missed an activation. It needs over 1 s between
  the client and its NAT. Waiting for a common slot saved at most one such event for each command, where cookies have one every 70 s, so that wait went too.
- **Open:** a missed activation (F2), a filter's second number for a handshake that keeps Linux's (F1), what a client without timestamps loses (G3), and the unlisted interface behind a rule against
  INVALID (G6). I had called these limits, and a model reviewer showed that 0.3.0 or stock Linux does better in most.
  [Deferred accept](bugs/deferred-accept-keeps-linux-number.md) and [the unlisted interface](bugs/invalid-completion-on-unlisted-interface.md) were fixed later.
- **The activation at a slot's end** keeps a rotation from adding another such event.
- **The filter's table of known SYNs.** A late copy of a session's SYN hung 100 of 100 sessions behind a NAT even with the same number (prototype), and handshakes that keep Linux's number still need it on standby.

## A rule on the SYN's MSS (X8)

Without timestamps, the cookie's lowest MSS stands for 536 to 1,219, and the reconstructed SYN had 536. The common rule `maxseg size 1-536 drop` thus hung a client with MSS 1,200.
No node can know the true value, so that SYN now has the range's end if the client has SACK. Each choice fails somebody, and both cases are open (G4): the rule admits a client with SACK whose MSS
is exactly 536, and hangs one without SACK in the range. A cookie profile for exactly 536 would fix both, and needs a new revision of the format. [Declining SACK](bugs/smallest-mss-passes-ban.md) later fixed the first.

## A hold that outlasts Linux's socket

In a busy Linux 6.12 guest, the test of every order and loss reset 2 of 260 clients whose handshakes kept Linux's number. The probable cause: those two lose their ACK and their data, so only a
repeated SYN-ACK saves them, and Linux sends the last one after 31 s. With a hold of 34 s on the host, stock Linux reset 9 of 260 in the same way, and the server none once
`tcp_synack_retries` was 7. The restored handshakes had hidden this for 120 s. The failed run's hold was not recorded; another in a guest took 15 s. The rows with two numbers now raise that sysctl.

## Cost on an idle machine

`bench/run server --rounds 2 --seconds 1` with three figures, on an idle 32-vCPU EPYC guest: veth, one frame per packet. 501e901 and ae9529a ran alternately, three times each. One run of ae9529a was
invalid, because its generator was the limit. The cells are each run's ratio to stock Linux, and include all other changes of this release.

| | 501e901 | ae9529a |
|---|---|---|
| Connections/s | 0.95, 0.77, 0.84 | 0.89, 0.92 |
| With NAT: CPU per connection, without a flood | 1.14, 1.08, 1.07 | 1.32, 1.37 |
| SYN/s on one core | 1.59, 1.88, 1.90 | 2.12, 1.89 |
| The same with `--xdp` | 8.29, 7.36, 7.85 | 9.71, 9.94 |

Only the cost beside NAT is clear of the noise: 51 to 54 µs above stock Linux, against 10 to 21.
