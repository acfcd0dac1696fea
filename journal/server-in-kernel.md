# The server: Linux until a flood, cookies in the tc program

[kernel-backend.md](kernel-backend.md) describes the first design, in which every handshake went through the process. Beside stock
Linux with no flood it had 0.58 of the connection rate and three times the latency at 5,000 connections/s. It also reset clients
at a restart or a burst, served clients that a SYN rule banned, and stopped the host whenever the process was down. Nearly all of
that followed from the detour, so it was removed rather than repaired.

## When to issue cookies

| Trigger | Verdict |
|---|---|
| Always | Kept as an option. It pays every cost of a cookie without a flood: lost last ACK, deferred accept, Fast Open, MSS clamp. |
| Half-open connections at half the backlog (the prototype) | A burst of real clients gets cookies where stock Linux would not use them. |
| A SYN rate | Not built. A rate that real clients never reach (Linux alone opens 38,000 a second on three CPUs) is far above the rate that fills a backlog, so it would never fire first. |
| 7/8 of the backlog, or 16,384 | Chosen. The last eighth absorbs a GRO batch, which the program sees before the count moves. The cap does what a rate would for a huge backlog. |

## Knowing that a connection was created

The replay memory may be written only once the socket exists. The first design read a private per-CPU counter, because a second
lookup misses a connection that the application has already reset.

| Option | Verdict |
|---|---|
| sockops `PASSIVE_ESTABLISHED_CB` | Exact, but it attaches to the root cgroup: state outside the interface, and untestable in a namespace. |
| Record at the first later segment, with no copy | Exact for bytes and free. But a silent connection is never counted, and a client whose RST was lost would open a second connection instead of being reset. |
| A second lookup by a copy of the completion | Has the race above. |
| The same, and only a bare ACK may open | Chosen. |

The first design had rejected "open with a bare ACK" because an application could still accept twice. I thought that harmless, and
also retried every failed open twice, for the race with the accept queue. So an application that aborts at once accepted each
client three times. Now an open is retried only if the queue is over half full. Any other failure is a firewall's drop or an
instant reset, and a second lookup cannot tell which: conntrack forgets a flow whose only reply is an RST, and watching for that RST
would tax every outgoing packet. On a host without netfilter hooks it must be the reset, and is recorded as an attempt, which blocks
bare ACKs and admits data. On other hosts its replay is accepted again, which the private counter had prevented. The rewrite also cured three
faults that looked unrelated: a first segment with FIN was invalid for conntrack, CWR selected Accurate ECN, and `rx-gro-list`
broke the process's checksum check.

The copy has a second use. With GRO the program sees a batch before TCP does, so a completion's followers find no socket. While a
flow has any packet in the CPU's backlog, its later packets go there too. The prototype used a time limit instead, and still had 8
retransmissions in 9,000 connections, I think from packets of the next batch overtaking the backlog.

**Wrong guess:** that this ordering also covers a client that completes and resets at once. It did without a filter. Behind one, 29
of 200 such connections stayed open. The inferred cause is that the filter's NAPI context moves between CPUs, and the RST is
handled on one while the completion waits on another. An RST that finds the listener now leaves a fingerprint, which the copy
checks: 0 of 200. That replaced a path that I had just written, by which RSTs cancelled held completions in the process.

**Wrong guess:** that an exact RST can hit only the socket that it was made for. When Linux and a cookie have answered the same
SYN, the half-open socket and its replacement expect the same sequence number, and 1 client of 260 was reset. The inferred cause is
a second CPU whose RST came after the replacement. An inexact RST within the window would spare the replacement, but Linux 7.3
applies RFC 5961 to half-open sockets too, and ignored it. CPUs now claim the swap with an atomic mark. The mark
names a 128 ms period so that it lapses. I took two CPUs on either side of a boundary to be too rare to matter; with the RST delayed, 2 of
48 runs of 20 connections lost one. The neighbouring periods are now tested too: 0 of 96.

## Rewriting a packet whose checksum state is unknown

BPF cannot read `ip_summed`. A SYN from a container or a neighbouring guest is `CHECKSUM_PARTIAL`, and a finished checksum in the
reply would be finished again by the device. The reply therefore gets the partial sum, and `bpf_l4_csum_replace` adds the
difference, which Linux skips exactly for such packets. A SYN with IP options goes to Linux, since the offset of that checksum
cannot be moved. Packets for the host's own TCP always change size, which discards a card's `CHECKSUM_COMPLETE` sum.

## Routing the SYN-ACK

| Option | Verdict |
|---|---|
| Swap the MAC addresses (first design) | Fails under direct server return, and on a tunnel. |
| `bpf_fib_lookup` | Refuses an interface on which forwarding is off, as on any server. |
| `bpf_redirect_neigh` on the ingress interface | Wrong for a tunnel. With no route through that interface, IPv4 assumes that the forged source is on the link, and resolves it. |
| The same, with the interface from a prefix map that the process fills | Chosen. A source without a route goes to Linux. |

## Dead session, or a key that is late

The two faults pull against each other: a forgotten session should be reset at once, and a completion under a key that is
seconds away should not be reset at all. The packets have the same form.

| Option | Verdict |
|---|---|
| Reset at once unless cookies were accepted lately | The first cookie of an insertion, if reordered, is reset. |
| Delay every reset by 2.5 s | Covers too little of a slow rotation, and makes every dead session 20 times slower than stock. |
| Judge by how the segment's numbers first appeared | Chosen. A handshake ends with a bare ACK, and a forgotten session begins with data. |

A session that was moved in mid-download also begins with a bare ACK. So the wait is skipped when the host has answered a SYN in
the last second: then no filter is answering, and no key can be missing. At first one such beginning made every segment wait, for the
sake of clients whose bare ACK was lost, and behind a filter only 2,671 of 5,000 forgotten sessions were once reset within 3 s. Now
each lets one other segment wait.

Without the process there is no search. TCP sends a segment that is not at the head of its stream at most twice before a reply
(once, and as a loss probe), so a third transmission that has no cookie is a dead session. I meant to use that rule always, and
drop the heartbeat. But a go-back-N stack repeats its second segment while we drop its first for a full accept queue, so the search
still decides whenever it can.

## Holding instead of timers

A full accept queue, a late key, a failed open and an abandoned tuple each need "try again later" for a client that sends its
completion once. One table holds a bare copy and submits it again every 300 ms. Since the program then looks at the socket afresh,
the process needs no snapshot of it, no probe timer and no packet socket: it tags a copy, and the program turns that into the
keepalive or the RST. The first design's probe tracker, prober and recent-opens table went with it.

**Wrong guess:** that holding helps every client. A serial application that was overloaded behind a filter served 357 of 750. The
probable cause is that a held copy opens the connection without its request, and the application then waits for the client's
backed-off retransmission. A completion is now dropped from the table once its client has sent data, as with Linux's cookies.

## Timestamps

The socket's clock continues from the echo, so the first RTT sample is whatever we add to it. 3,000 s made Linux discard the
sample, and a firewall that bounds timestamps hung every client. 0 gives BBR a minimum RTT of 1 ms. 100 ms gives a first timeout
of 300 ms; stock Linux on a 30 ms path has about 230.

After a zero echo the first design enumerated up to 3,000 candidate timestamps, which no verifier accepts. Only the top two bits
matter, and a profile allows two values of them that are always adjacent, so there is a closed form.

## The lease

BPF has no Unix clock. Giving it slot keys and an offset would have put the selection of live keys into BPF a second time. The
process instead runs the existing selection forward and writes epochs with boot-clock deadlines; the program does a binary search
when its epoch ends. The lease is written under the keyring watcher's lock, so `/status` never reports a key that the program lacks.

A previous key without an expiry is leased for one validity window from the last renewal. An active key cannot be capped like that
once a successor is staged: the rotation then waits for the dead node, and the filters keep issuing with the old key.

## Attachment

cls_bpf runs after every tcx program, so the program moved to tcx, without a link so that it outlives the process. Linux cannot
reorder an attached program or attach one twice, and detaching first leaves a gap of an RCU grace period. So two copies are
loaded, and they take turns at the head. The tag of a requeued packet is in `tc_index` rather than the mark, which firewalls use.

## Verifier

Two refusals on 7.3: the option writer's variable offset on the stack (SYN-ACKs now use the branch-free builder, and other segments
have two constant layouts), and a call chain of 576 stack bytes (the header parser became a function of its own).
6.12 then loaded it as it was. Every function that hashes is global, so each is verified once.

## Speed

`bench/run server`, veth, one frame per packet, an idle 32-vCPU EPYC guest; ratios to stock Linux in the same run, as the median
(range) of three runs of two rounds, alternated with the release.

| | Release | First version of this design |
|---|---|---|
| Connection rate | 0.78 (0.73 to 0.84) | 0.98 (0.94 to 1.09) |
| Median latency at 5,000/s | 2.36 (2.32 to 2.43) | 1.05 (1.00 to 1.13) |
| CPU per established packet | 1.09 (1.08 to 1.10) | 1.09 (1.00 to 1.13) |
| SYNs per core | 1.58 (1.43 to 1.58) | 1.54 (1.47 to 1.59) |
| Forged ACKs per core | 1.76 (1.73 to 1.79) | 1.92 (1.69 to 2.26) |
| Connection rate under 250,000 SYN/s | 0.01 | 1.17 (0.97 to 1.24) |

The release's last figure is real: its one default SYN worker on three CPUs falls behind, and the closed-loop clients wait a second
for each lost SYN.

**Established packets.** In a test run of the program alone, on a loaded machine, one took 204 ns (the release: 219), of which about
130 were the socket lookup. Assigning the socket to the packet would save Linux's own lookup, but lose its cached route. A per-CPU
table of the flows that were looked up in this tick halved the figure to 100 ns for a bulk flow. It does nothing for many slow
sessions, and the benchmark's noise hides it.

**SYNs** miss the goal of 2.2, and the connection rate under a flood misses its 2. In a profile of the receive thread the programs
and their helpers are about 22%, routing the reply 15%, the socket lookup 11%, and the rest is veth and GRO, which Linux's cookies pay
too. With all of the first two free the ratio would be 2.4. Two gains were left:

| Option | Worth | Why not |
|---|---|---|
| Skip the lookup for most SYNs of a flood | 11% | A repeated SYN would get a cookie although Linux holds its Fast Open data, and that client would be reset. |
| Swap the MAC addresses when the sender is the route's gateway | 15% | A second reply path, and the process would have to follow the neighbour table. Together they reach about 2.0. |

The prototype reached 2.15 without routing, and its baseline was 190,000 SYN/s where this one's is 210,000
to 300,000.

**Forged ACKs** were 14% the cache miss in the table of sightings and 11% the conntrack lookup, which now waits for a retransmission
while the samples are exhausted.
