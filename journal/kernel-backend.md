# Kernel backend: steering, handoff and state

This is the first design. [server-in-kernel.md](server-in-kernel.md) says what replaced it, and why.

The job: give a completion that was validated in user space to an unmodified Linux listener, while no established
packet depends on the process.

## Where the state lives

| Option | Result |
|---|---|
| Pinned BPF links and maps | Rejected. `ip netns exec` remounts /sys, and pins outlive their interface. |
| Files under /run | Rejected. Each of 60 namespaces on one machine needs its own path. |
| A clsact filter, whose maps the next process finds through the program's id | Chosen. The state belongs to the interface, and replacement is atomic. It costs `CAP_SYS_ADMIN`. |

Taking over the ring buffers as well as the replay memory was nearly free, and turns a restart from "clients retransmit"
into "nothing is lost". That matters for a bare completion, which is never retransmitted. The TAP device is created
exclusively, so it is also the lock against a second process. 60 instances in 60 namespaces each became ready in 0.15 s
(median), and used 40 MB and 0.5% of a core when idle.

## Knowing that a connection was created

The replay memory may be written only once the socket exists, but the kfunc returns before netfilter and TCP have run.
The TAP program therefore sends two copies of the completion through one CPU's backlog: the first opens the connection, and
the second checks and reports. The check was first a socket lookup, which cannot tell a completion that Linux dropped from
a connection that the application has already reset. With a slow capture filter to widen the gap between the copies, 26 and
30 of 50 replays were accepted.

| Evidence of an open | Verdict |
|---|---|
| The kfunc's result | Turns away the retransmission of a completion that netfilter dropped. |
| A sock_diag query | Misses the same connections as the lookup, and costs a system call. |
| Open with a bare ACK, and deliver data only after the check | No byte repeats, but the application still accepts twice. |
| The application's RST, at tc egress | It follows the socket's removal, may leave by another interface, and taxes every packet. |
| A netfilter BPF hook at the end of `INPUT` | TCP can still drop the completion, for example without a route. |
| A sockops or tracing program | Exact, but attached to the whole host instead of one interface. |
| This CPU's share of `TcpPassiveOpens`, before and after | Chosen: 0 of 50. It outlives the socket, and costs established traffic nothing. |

Only the last was built. BPF has no helper for a per-CPU pointer without a BTF tag, and per-CPU kernel symbols need
`KALLSYMS_ALL`, which our 7.3 kernel lacks, so the program derives the CPU's offset from a per-CPU map of its own. Another
connection could raise the counter between the copies, so any other packet of the interface discards the sample, and the
lookup remains as the fallback.

Resets take the same route. The process passes the segment to Linux rather than building an RST, so a stale lookup can
never reset a live connection.

## Segments that overtake the handoff

A client's data follows its ACK by microseconds, so it is queued with the snapshot "no connection". The admission core
then sees a replay, and the client pays a retransmission timeout.

| Option | Dropped as replays, of about 22,000 connections (wrk, 128 clients) |
|---|---|
| Steer a segment again, once, if its flow was opened in the last second | 815. A tuple reused within that second spent its one retry before the open. |
| Steer it again if the count of opened connections at its arrival is below that of its flow's open | 1 |

The second also stops a client from making each forged ACK on its own tuple cost a TAP write.

That prevented loss, but not reordering: once the socket exists, later segments overtake the queued ones. A test that counted
only timeouts and loss probes had hidden it. Of 2,000 Linux clients that each sent 10 kB at once:

| | Retransmitted segments, GSO on; off |
|---|---|
| Stock Linux | 0; 0 |
| Later segments go straight to the socket | 209 and 460; 2,024 and 1,401 (two runs) |
| They follow through the queue while queued data is outstanding | 0; 0 (two runs) |

With three busy loops on each of two cores, 30 loss probes remain per 2,000 connections. They fire 2 ms after an RTT of
microseconds, whenever the process is scheduled late, so the test turns the client's timers off and allows no retransmission.

IP fragments have the same race, with a worse result: the listener resets the reassembled segment. First fragments
without a connection are therefore dropped.

## Which segments of a live connection the process sees

To replace an abandoned connection, the process needs a copy of out-of-window segments. The first test was "the ACK is
between SND.UNA - 64 KiB and SND.NXT". It copied about 45 segments of each 20 MB echo, one in eight. I guessed
reordering, and widened the lower bound to Linux's own limit: no better (75). The cause was the upper bound. On a veth
the peer's ACK arrives before the sender has advanced SND.NXT. With the end of the queued data as the bound, the process
sees only the first flight.

A SYN on an open tuple first went to Linux, for a challenge ACK. The shared admission suite showed that the result then
differs with and without a filter, so it now gets a cookie too, and the probes decide.

## First RTT sample

The socket's timestamp clock continues from the echoed value, so Linux would measure 1 ms. The cookie has no bits for a
time of issue. Advancing the clock by an assumed RTT gives a false sample in the other direction. Advancing it by 3,000 s
makes Linux discard the sample, and the first data then gives a true one. The costs: a lost first response is repeated
only after 1 s, and a firewall that bounds the rate of timestamps may object to the jump (not tested).

## Detaching

A completion does not say who issued its cookie, so "filter cookies still arrive" is inferred: Linux takes over the SYNs,
and a cookie that opens a connection in the second half of the drain ends it. The drain is a lease of one second, so a
killed command cannot leave a host unprotected.

During the drain Linux may answer the retransmission of a SYN that already has a cookie, and would reset that cookie's
completion. Half-open sockets are therefore replaced like TIME_WAIT ones.

## Older verifiers

Linux 7.3 loaded a program that Debian's 6.12 refused: clang had merged two bounds checks into one on a shifted copy of
the size. After any change to the programs, boot 6.12 in QEMU and run `tests/linux/kernel` there. An initramfs with
Python, the tests' tools and the modules is enough; without KVM a test takes 20 s. Our 7.3 kernel has no VLAN or bonding
driver, so those cases have passed only there.

## Speed

`bench/run server`: veth, one frame per packet, 10% IPv6, Linux 7.3 in an AMD EPYC virtual machine.

| First version (shared machine, median and range of three) | syntick | Linux SYN cookies |
|---|---|---|
| SYNs answered per second, one core with the receive path | 270,000 (260,000 to 320,000) | 210,000 (210,000 to 220,000) |
| Forged ACKs per second, likewise | 480,000 (380,000 to 580,000) | 260,000 (230,000 to 280,000) |
| Connections per CPU second of the process | 19,300 (17,900 to 20,200) | |

With two receive cores, the process used 0.7 cores under 250,000 SYN/s and 0.35 under as many forged ACKs/s, and 3,000 of
3,000 connections at 500/s were answered in each case (two runs). At a load average of 57 the one-core figures fell to
80,000 and 50,000; see the last paragraph.

The tables below were measured while other jobs shared the cores, with the variants alternated three times.

**Wake-ups.** The ring buffer wakes its reader whenever the reader has caught up, which under a flood is for almost every
packet, and that interrupt is charged to the receive core. Readers now set a flag and poll under load, at first every 100 µs from
10,000 packets/s. With one receive core under 250,000 SYN/s:

| | SYNs answered | Connections without a retransmission |
|---|---|---|
| Always wake | 91% (72 to 92) | 80% (67 to 88) |
| Poll under load | 94% (91 to 99) | 96% (87 to 99) |

With two receive cores neither loses packets.

**Sending SYN-ACKs** is then nearly all of a SYN worker's time. Cores of the process at 250,000 SYN/s:

| Option | Commit | Cores | Verdict |
|---|---|---|---|
| `sendmmsg` on a packet socket | | 0.74 (0.67 to 0.78) | Chosen. |
| With `PACKET_QDISC_BYPASS` | c5b5795 | 0.60 (0.56 to 0.62) | Hides SYN-ACKs from tcpdump and egress filters. |
| AF_XDP in copy mode | 3868a16 | 0.47 (0.43 to 0.48) | The same, and each worker takes a device queue. |
| `PACKET_TX_RING` | fdd2246 | 0.88 (0.78 to 0.94) | Slower. |

More workers can be added, and an operator who debugs one client needs to see its
SYN-ACK.

**Accepts** have no single bottleneck. Of the admission thread's time, half is Linux's TCP input, a third of which is waking
the application; the BPF programs are 13%, and the process's own code is under 10%.

**Slack.** The target is 250,000 SYNs or forged ACKs and 5,000 connections a second on one server. One SYN worker was 73 to 99%
busy at that rate, and one admission thread needs 50 to 90 µs for a connection. Each change alone, with the range of three
or four alternated runs:

| Change | Measurement | Before | After |
|---|---|---|---|
| Four SYN workers, of which three take only the first's overflow | SYN/s, 8 CPUs | 304,000 to 403,000 | 670,000 to 697,000, with cores to spare |
| | Cores at 250,000 SYN/s | 0.73 to 0.99 | 0.75 to 0.83 |
| Open with the data that follows a bare ACK | Connections per CPU second | 10,400 to 11,800 | 11,400 to 13,500 |
| Prefetch the two tables that a forged ACK reads | Cores at 250,000 ACK/s | 0.36 to 0.42 | 0.34 to 0.38 |
| Four admission workers | The same | 0.32 to 0.37 | 1.00 to 1.09 |
| Poll every 400 µs | The same | 1.00 to 1.09 | 0.54 to 0.57 |
| | Connections per CPU second | 12,100 to 13,700 | 14,500 to 16,500 |

Four admission workers cost CPU, because a timer wake-up takes about 17 µs in this guest, and on idle cores they gain little:
16,000 to 22,000 connections/s under the ACK flood became 23,000. I nearly reverted them. They matter when the application
uses the cores. With two busy loops on each of the process's 8 CPUs:

| | Connections/s under 250,000 ACK/s | Share of 250,000 SYN/s answered | Connections/s under that flood |
|---|---|---|---|
| One worker of each kind | 2,100 to 3,600 | 53 to 55% | 190 to 710 |
| Four SYN workers | 3,400 to 4,600 | 95 to 96% | 2,500 to 2,600 |
| Four of each | 18,400 to 22,200 | 97 to 98% | 2,600 to 3,100 |

In the last column wrk's 128 clients wait 1 s for each lost SYN or SYN-ACK. No queue of ours overflowed in the last two rows;
I suspect the veth's 256-entry ring, but did not check. The worker count is fixed because it decides which queue holds a flow's
segments across a restart.

Answering SYNs in the tc program would remove the SYN workers' cost, but SYNs and completions would then share the receive
core's queue. It was not built. A quarter of the receive core's time is the cache miss of the socket lookup.

Wrong guesses about the test bed: a qdisc in front of the veth, to stand in for a NIC's larger ring, moved the sender's work
to the receive core and made the loss worse. Niceness cannot give the process priority over a NAPI thread, because they are
in different scheduling groups; `SCHED_IDLE` can, but then any other job on that core starves the receive path, so the
one-core figures need an idle machine.
