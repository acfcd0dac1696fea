# Relays for the feeds

**Problem.** Each server sent every peer a message ten times a second. With 60 real servers on one machine those 3,540 feeds took 3.5 cores, so the
[main job](one-filter.md) ran without `peer`. At 600 servers they are 3.6 M messages/s. A message and its ACK cost 30 to 40 µs over veths, which makes
over 100 cores (calculated), however few sessions open.

## The floor

Every server must store every claim: two for each connection, so 60,000/s at 30,000 connections/s. That is about 1.4 MB/s to decrypt, and one TLB miss and two cache misses for each
claim, 100 to 150 ns in a guest. So the floor is about 0.8% of a core for each server, whatever the fleet's size. Everything else is the price of messages.

## Options

Only the last was built. The others' figures are calculated.

| Option | Messages/s: 60; 600 servers | Verdict |
|---|---|---|
| Direct, every 100 ms | 35,400; 3.6 M | |
| Every 500 ms, and at once on demand | 7,080; 719,000 | The demand is a segment without an entry, so an ACK flood or 1% of lost ACKs keeps it on. Handoffs rely on a lag under 1 s, so the interval cannot grow further. |
| UDP, encrypted once | The same number, at a quarter of the cost | Needs its own loss repair and a new firewall rule, and is still 21 cores at 600. |
| A grid, in which everyone relays its row to its column | 8,400; 290,000 | Even, but twice the messages of the next. |
| A few hubs | 2,900; 60,000 | A hub sends 15 times a server's bytes, or more. |
| **√N / 2 groups, in which every fourth member relays** | 4,800; 150,000 | Chosen. A relay sends four times the bytes, and fewer messages than before. |

## Design

A relay is only a cheaper way for messages that the publisher would also send. That keeps the [directory](session-directory.md)'s invariants without a new argument.

- **Every pair keeps its connection,** for the hello, the snapshot, the path's MTU and the kernel's keepalives. It is paused, and costs two sockets and their TLS state.
- **Messages are numbered,** and a reader applies only the next. Numbering whole batches would have let two paths interleave within one, and reopen a closed claim.
- **Nobody is elected.** A server relays because somebody has asked it to. Lists that differ cost polls.
- **A group publishes in phase** with its first member, so a relay collects for 10 ms and sends one bundle. A claim takes about 110 ms, as before, because the thread now waits on its sockets instead of
  polling them every 20 ms. A relay states how long it held a message, or that time would pass for the clocks' offset, and a feed would seem more complete than it is.
- **Filters read directly.** They are few, and send nothing.

**The first version collapsed.** It resumed a direct feed whenever the relayed one lagged by 500 ms. With 150 servers on 5 CPUs, the start's load made all feeds lag, all resumed, and the
N² messages kept them late: one server logged 1,903 stale feeds in three minutes, and the run never started. A lagging feed is now *polled*, with a budget of a third of a group in each interval, so no state costs more than √N.

## What each change gained

On the Xeon, beside other work, one run each.

| Change | Measurement | Before | After |
|---|---|---|---|
| Relays | `bench/directory/fleet`, 60 servers and 10,000 connections/s on 5 CPUs: all feed threads, in cores; an attempt's p99 | 1.73; 968 ms | 0.88; 89 ms |
| Also polls, a sweep and a choice of slots without branches, and an inlined parser | `bench/run directory --servers 600`: a relay's thread, % of a core | 20.6, from the earlier record | 9.8 |
| X25519 by name | A test with 132 handshakes, ms | 812 | 199 |
| Arbiters updated, not reassigned | Share of all CPU time while 150 servers start | 10% | Not measured |

I had taken a handshake for 0.3 ms. It was about 5 ms, in OpenSSL 3.0's generic code for prime curves; with a pre-shared key it did not use X25519. At 600 servers that would have been
1,800 core-seconds for each start or rotation. Reassigning the arbiters cost a hash for each slot and member at each join, which is N³ for a fleet's start.

After the relays, the thread's largest item at 600 was walking `std::map`s of peers, so the links are in a vector. TLS state is created only once a peer has answered.

## Fleets of real servers

[Performance](../docs/performance.md#session-forwarding) has the four runs that passed, on an idle EPYC. From 60 to 200 servers a feed thread grew by 40%, and ten times the sessions added 5 MiB and 15%.
A request's time at 200 is the same before and in the rehash; I suspect the router's flushes in turns, and did not check. The other runs:

| Run | Result |
|---|---|
| **600 servers,** 16 MiB tables | **Never started.** The 32 CPUs were full from about 300 daemons on, with 57% of the time in the kernel, and after 8 minutes all had attached but the load had not begun. The daemons logged 3.5 M stale feeds. Memory was 109 GiB at 584 servers, of 128. |
| 150 servers on 5 busy CPUs, with polls | Stopped at the lab's 60 s limit for readiness; 147 were ready about then. That profile found the arbiters' cost. |
| 4 M sessions in 300,000 forged ACKs/s | Invalid twice. The first, directly after the 600, never started. The second lost 20% of its CPU time to the hypervisor, and rehashed 1.9 s late. No session broke, but requests had a p99.9 of 692 ms around the rehash and 315 ms before it, so the 250 ms are **not shown** in a flood. |
| The same flood, a third time | Invalid: 15.5% stolen, and 94.3% of the attempts started on time. No session broke, but only 96.2% of the attempts succeeded, and requests around the rehash had a p99.9 of 5.4 s. I did not find which process was overloaded. |

**An unmoved packet.** Eight hosts on one CPU, two of each kind, took turns at 300 exchanges of 64 bytes, 400 times. Stock Linux took 8,804 ns for an exchange. The median excess was 246 ns with 0.3.0, 261 ns without `peer` and 341 ns
with it. So the goal of no extra cost is missed by 0.9%, which I attribute to the second program's call. The steering program could end the chain, but would then hide the packet from foreign programs and tc filters.

## Why 600 do not start

**Still unexplained.** 200 remains the largest fleet that has passed.

A nearly idle daemon with 7 peers takes 1.5% of a Xeon core, so 600 would take 9 cores without a large fleet's feeds. From the threads' `schedstat`, in % of a core:

| Fleet | Feeds | Main, with the lab's `/status` | Supervisor | Admission | Listings | Announcer | Others |
|---|---|---|---|---|---|---|---|
| 8 servers | 0.40 | 0.21 | 0.25 | 0.24 | 0.14 | 0.11 | 0.17 |
| 40, and 560 peers that refuse; no backoff | 4.29 | 0.74 | 0.29 | 0.25 | 0.25 | 0.09 | 0.16 |
| 210 started of 400; EPYC | 3.93 | 2.27 | 1.76 | 0.18 | 0.33 | 3.23 | 0.54 |
| 382 of 400, saturated | 4.46 | 0.25 | 0.45 | 0.16 | 0.35 | 0.63 | 0.41 |

Its heap is 11 to 13 MiB, and its fixed maps 33 MiB without the sharded ones: `rewritten_syns` 6.3, `upcalls` 4, `refused_syns` 4, `challenges` 3.3, `deferral_set` 2, and the others under 2 each.
The lab's gateway and application add 16 MiB. A whole server takes about 180 MiB, so 600 fit, and I left the maps alone.

**Backoff.** In the second row, most of the feed thread's time was in system calls, chiefly for refused connections. A server now adds 1 s to its retries for every 30 peers that refuse, and
retries without that delay when the peer's address connects to its own feed. A filter gets no such connection, so it does not back off. A peer stays alive during its backoff, but does not count toward the
majority, or a server that is cut off could expire the others. The price: with 570 daemons down, the death of one of their machines is noticed 19 s later. The attempts fall from 560 to about 30 a second (calculated); I did not repeat that row.

A report also logs at most 16 feeds that become current, and 16 that stop being so.

These runs had both changes. None reached its load:

| Servers | Result |
|---|---|
| 600 | The CPUs were 80% busy from 200 daemons on. At 301 I started `perf record -a`, which never returned, and nothing was recorded afterwards. |
| 600, with 104 GiB touched beforehand | 379 daemons after 469 s, with 74 GiB. The hypervisor stole up to 52% of the time. |
| 400, on the same guest | 399 daemons after 290 s, with 73 GiB and up to 23% stolen. Not ready within 300 s. From 208 daemons on, 48 to 63% of the time was in the kernel. |

I had guessed that the guest's first touch of its memory was the kernel's time, because it rose just where an earlier run's memory ended. Touching it beforehand changed nothing.
Refused attempts were not the cause either: the machine stayed full with 399 of 400 started. Then the daemons took 6.5% each, or 26 cores, and the feeds were 70% of that, against 2.0% each in the steady fleet of 200.
Two suspects remain. Lagging feeds are polled at the full budget, which may sustain the overload. And the announcer, the supervisor and the main thread cost 7 to 30 times their idle share while other
daemons load their programs, which suggests a lock of the shared kernel. The next step is to count polls and changes of relay at 300, and to profile a few CPUs only.

## Open

- A start and a rotation still make N² connections and snapshots.
- A handoff to a live peer behind a cut link is lost until that connection's keepalives fail, because the relay still delivers the peer's feed. That took 1 s, and now N / 30 + 4 s.

## The rule in 0.4.0

From 8 servers on, the list is divided by address into about √N / 2 groups, and a server reads each group's feeds from one member, its
relay. Snapshots and liveness stay direct. A feed that lags by 300 ms is polled, so a relay's failure makes none stale.
A cut link between two live servers is noticed N / 30 s later.
