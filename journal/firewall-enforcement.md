# Letting the host's firewall decide

## Problem

The server [interpreted the ruleset](firewall-rules.md) and refused to protect a host whose rules could tell a SYN from an ACK. Beside stock
Linux it gave the same result for 1 of 103 rulesets. A `--syn` ban added under load served up to 86 banned attempts and then failed over 80% of
the others. Worse, any NAT chain reset every cookie client while the server reported ready: `nf_nat_ipv4_local_in` compares the packet's source
port with its socket's, `bpf_sk_assign_tcp_reqsk` leaves that port uninitialized, and NAT detaches the socket. Linux 6.12 and 7.3 both do.

## Observing the verdict

The earlier entry concluded that a tc program cannot learn whether a SYN passed. It missed socket filters, which run after every hook.

| Observer | Result |
|---|---|
| A netfilter or `sk_lookup` program | Not built. Its link dies with the process, or needs a pinned file. |
| A socket filter on a listener | Not built. The listener dies with the process. |
| A socket filter on a socket that is connected to itself | Chosen. It drops its own FIN, so it survives as an orphan. A prototype's ban still worked 900 s after SIGKILL. |

- NAT also detaches a sentinel, unless it is transparent. But `socket transparent 1 accept` then bypassed a ban, so there are two sentinels,
  and the program reads the hooks' priorities to choose. That also spares stateless hosts the conntrack steps.
- REJECT and SYNPROXY answer the SYN, so an egress program records and drops that answer. It ran only on the service interface at first, so
  with replies on another one, SYNPROXY admitted nobody while the server was ready. It now runs on every interface of a reply's route. A netfilter
  program in OUTPUT would need no list of interfaces, but ends with the process.
- While the process runs, the SYN [has no socket at all](socket-matches.md).
- Wrong guess: that an assigned socket survives `bpf_redirect`. SYNPROXY's second SYN reached the application's listener on `lo`, and nobody was
  served. It is now a link-layer broadcast, which TCP discards, and its verdict is whether it left an entry.
- Deleting the interpreter broke SYNPROXY without a flood: its own completions have neither a socket nor our cookie. They now pass where its hook exists.
  Wrong guess: that its priority in INPUT is unique. IPv6's conntrack shares it, so early IPv6 segments were reset. The program looks in POSTROUTING.
- At first only a completion noticed that a sentinel was gone, so one client hung. The SYN path now checks once per tick.

## Updating conntrack

| Option | Result |
|---|---|
| The SYN alone | Every completion is INVALID. |
| An entry from `bpf_skb_ct_alloc` alone | It has no window scale: 12 of 12 transfers stalled. |
| A SYN-ACK on the service interface | Anti-spoofing rules drop it. Kept as the second path, for a zone that an interface selects. |
| A SYN-ACK on `lo` | Chosen. |
| An ACK on `lo`, picked up in mid-stream | The last path, for a zone that the destination port selects. It loses the mark. |

With another RPS mask on `lo`, the prototype's SYN-ACK fell behind the completion: 576 retransmissions in 400 connections. RPS ignores a packet
whose queue the device lacks, so the program sets queue 1, and no host check is needed.

TCP releases a packet's entry before the socket filter runs, so the sentinel cannot report the zone. A dump by the process would not work while
it is down. The program tries all 65,536 zones once and remembers the last eight. Wrong guess: to mark that search as done at its start. The
other CPUs then opened their connections untracked, and the rules counted 10 stray packets for 6 connections. The self-test's failed searches delayed the
clients' in the same way, so it has its own interval.

## NAT

The faulty comparison skips packets in the reply direction, so the program replaces the entry with one that the server originates, with the same
mark and translation. That reverses `ct direction`, and the client's SYN-ACK that gives conntrack its window scale matches a bare `tcp flags syn`.
These would keep the direction. None was built:

| Option | Why not |
|---|---|
| Restore the entry after opening | A greeting that is sent in between is invalid or untranslated. It also doubles the cost. |
| Open through a private namespace without netfilter | The new socket keeps that namespace's route, and could outlive the namespace. |
| Have Linux free an initialized request socket just before | It relies on the allocator returning the same uninitialized memory. |
| Open with an ACK that conntrack finds invalid | `ct state invalid drop` is in most rulesets. |
| A second entry for an alias port | Both need the same tuple from the server. In a zone of its own, no packet could establish it. |
| A reversed entry in a directional zone, in front of the real one | By the source, Linux inserts it only if the server's direction is in another zone. It then stays without a state, and the ACK is invalid. |
| Attach an entry of a private zone to the ACK with tc's `ct` action | It needs a qdisc, a filter and a module that not every kernel has. |

Initializing the port in `bpf_sk_assign_tcp_reqsk` would make the reversal unnecessary. Conntrack calls a new SYN on a reversed entry invalid, so the
program deletes the entry if its connection is gone, and otherwise sends the challenge ACK that Linux would.

When a filter left the lab's path for 0.5 s at 1 M SYN/s, full backlogs lost the segments that follow a reversed entry. In each run the pick-up reset 2
clients, and 8 to 240 of 100,000 waited 10 s for their incomplete entries to expire. The completion is now held and the segments are sent again:
none failed in 4 removals.

## Removing a tuple's old socket

The RST that frees a TIME_WAIT tuple passes through the rules, and `ct state invalid drop` hung 20 of 20 clients. An RST on `lo` would meet the same
rules, and `tcp_rfc1337` ignores any RST. So when the socket is still there, the process destroys it with `SOCK_DESTROY`. That needs the process.

I took that for a rare case, until the namespace lab lowered `nf_conntrack_tcp_timeout_time_wait`, as busy hosts do. A socket then outlives
its entry, and every such RST is invalid: 7,509 of 1,154,926 clients retransmitted, and 6 waited over 8 s while their server's process restarted.
An inserted entry alone does not help, because an RST is invalid in its initial state, and BPF cannot set another. The program now inserts the entry,
and queues a bare ACK before the RST. Conntrack picks the connection up from the ACK, which a TIME_WAIT socket ignores.

## PREEMPT_RT

Disabling preemption is no option, because the helpers take sleeping locks there. A scratch for each task would add a lookup to every function. A
per-CPU lock sends the second packet to the backlog instead, and other kernels only read it. The test sets the lock from outside. It also passed on Debian's
7.3 PREEMPT_RT kernel, where no real re-entry was provoked.

That run found something worse: the program did not load on any Debian build of 7.3. The BTF of `nf_conntrack` has its own copies of `nf_conn` and
`nf_conn___init` there, so the verifier rejects `bpf_ct_set_nat_info` and a write to the mark. The development kernel has conntrack built in, and hid this.
The process now looks for the duplicate, and a constant removes both. A rule that sets `ct mark` then failed the first clients, and made the
server unready for an hour. A trial SYN cannot find a mark that depends on the source, so on such a kernel the server lists the rules, and is unready
while any of them sets a mark beside NAT.

## Segments behind a completion

They circle in the backlog until it has opened its connection. A timeout of 4 ticks ended that wait at first, in case the backlog had lost the completion.
That cannot tell a loss from a busy CPU, so the program now counts their passes instead.

## Results

In six runs of 9,600 connections, with and without NAT, with RPS, and across 7 SIGKILLs and restarts, every connection was served and counted once,
and no client retransmitted.

## Cost

The goal was at most 20% more CPU per cookie connection with NAT. One thread that was both client and server took 84 us on stock Linux (79 to 87)
and 107 us with cookies (97 to 122), in five alternated rounds on a busy machine. That is 28%, and a miss. The profile is flat: the steering program
has 14% of the time, half of that in the firewall's steps, and the three packets on `lo` take most of the rest. Omitting the third would save about
2% by the profile, but would leave an idle connection in SYN_RECV, so it stays.
