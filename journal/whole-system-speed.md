# Speed of the whole lab

All rates are over the UDP tunnel on loopback, with 60 servers and 30,000 connections/s. Unless stated, the machine is a
32-vCPU EPYC guest with AVX2, each datagram holds one packet, and a send holds about 120 datagrams. Each figure is one run.

## Problem

The first run of `peak.toml` (18 Zen 5 cores) answered 0.3% of attempts. The filter used 1.4 cores; the routers, the
clients and the servers were saturated. Each of five router workers sent to each server as soon as it had a packet, so
most sends held one or two packets, and a send that wakes a server costs about 10 us.

## Fewer sends

These three went in together, and were not measured apart. With them the same load is answered in full on 32 vCPUs.

- One router worker owns each server, and the others hand it their packets through a mailbox in memory. The number of
  sends to servers no longer grows with the number of workers.
- A busy worker forwards in rounds and sleeps between them, so its senders do not pay for waking it.
- The writer merges its small and large queues when the padding is cheaper than a second send.

## Latency

4 M sessions with 100,000 requests/s, 6 router workers, idle host. Handshake time net of RTT, in ms:

| Flood | Round | Pinned | p50 | p99 | Router cores |
|---|---|---|---|---|---|
| 1 M/s | 250 us | yes | 3.5 | 4.7 | 2.9 |
| 8 M/s | 250 us | no | 3.8 | 5.3 | 4.2 |
| 8 M/s | 250 us | yes | 3.7 | 5.0 | 4.1 |
| 8 M/s | 125 us | yes | 3.0 | 4.1 | 5.0 |
| 15 M/s | 250 us | no | 4.5 | 14.0 | 5.5 |
| 15 M/s | 250 us | yes | 4.2 | 6.8 | 5.5 |
| 15 M/s | 500 us | yes | 5.7 | 14.4 | 4.9 |

Most of the latency at low load is the lab's own batching. Halving the clients' tick and removing the 50 us timer slack
then brought the p50 of a lightly loaded run (`overload.toml` outside its overload) to 2.7 ms. Pinning matters only near
saturation, where it halves the p99. The final requests on 4 M sessions used to delay the last second's attempts
(p99 20 to 67 ms), so they now start 1 s later.

## Results before the lab was made cheaper

| Scenario | Within 3 s | First SYN | Worst second | p99 | Filter | Host |
|---|---|---|---|---|---|---|
| `peak.toml`, 15 M/s, before workers shared a backlog | 99.998% | 99.84% | 99.98% | 11.8 ms | 2.9 cores | idle |
| `peak.toml` | 100% | 99.96% | 100% | 28 ms | 2.9 cores, 49 MiB | busy |
| `peak.toml` | 99.97% | 97.99% | 99.67% | 1018 ms | 2.9 cores, 50 MiB | busy |
| `kill-at-peak.toml` (p99.9: 242 ms) | 100% | 99.82% | 100% | 146 ms | | busy |
| The same with 6 router workers, not 9 (invalid: the routers dropped 9%) | 98.6% | 89.8% | 96.5% | 3006 ms | | busy |
| `reconnect-storm.toml`, 7 router workers | 99.975% | 98.3% | 99.88% | 1016 ms | 3.0 cores | busy |
| `reconnect-storm.toml` | 97.4% | 86.5% | 92.1% | 3070 ms | 2.9 cores | busy |
| `line-rate.toml` at 60 M/s, 24 packets per datagram | 100% | 99.2% | 100% | 139 ms | 4.9 cores | busy |
| `line-rate.toml` at 70 M/s, 8 filter workers | 99.85% | 96.9% | 99.57% | 1380 ms | 5.2 cores | idle |

No session broke and nothing was half-accepted in any of them. On a busy host the guest's vCPUs waited 40 to 200 s in all
for the host's during a run, so those latencies say little. On a busy host, `peak.toml` at 10 and 12.5 M/s missed the
5 ms bound too, and once answered only 98.9%.

- **Peak.** The 5 ms bound is missed at 15 M/s: three AVX2 workers are 95% busy, so they queue. The highest rate measured
  within every bound is 8 M/s, with 100,000 requests/s.
- **Line rate.** 150 M/s is missed. With every vCPU busy, one bundled SYN costs about 80 ns in the generator, 110 ns in the
  router, 75 ns in the filter and 20 ns in the sink. That is 43 cores at 150 M/s, of which the filter needs 11. The router
  carries each SYN twice, and more than half of its time is in the kernel, so faster routing code cannot close the gap.
- **Kill at peak.** A probe's ICMP port unreachable removes a killed filter at the next probe, without waiting for the
  150 ms timeout. The servers then take the flood, which needs nine router workers.

## The lab's roofline

The figures from here on are from a Zen 5 guest whose other cores were compiling, unless they say "idle". The same loop
took 14 to 24 ns there within a minute, so only large differences count.

A profile of `peak.toml` showed that 83% of the router's time is in the kernel. A send and its receive cost 10 to 14 us
across cores, of which waking the receiver is about 6. At 128 datagrams per send that is 100 ns per packet and hop, and a
forged SYN makes four hops: generator, router, filter, router, clients. The routing itself was 39 ns for both passes.

| ns per forged SYN, in full 64 KB sends (profile at 55 to 80 M/s) | User | Kernel |
|---|---|---|
| Generator | 28 | about 20 |
| Router, both passes | 39 | 69 |
| Filter | 20 | 35 |
| Clients' discard | 14 | about 20 |

The kernel zeroes the pages of every send, copies into them, and copies out of them on another core. That alone is 22
cores at 150 M/s, and the players need 4 more. So no routing code reaches the line rate on 32 such cores, and the useful
lever at one packet per datagram is the number of sends.

| Change | Effect | Kept |
|---|---|---|
| 64 KB datagrams on the two hops that no node sees | With the next two rows: the generator went from 1.85 cores at 15 M/s to 1.45 (0.9 with one worker), and `peak.toml`'s p50 from 11.2 to 3.1 ms with 6 router workers. | yes |
| The router sorts each batch by next hop, and copies each group in one loop | User time from 39 to 35 ns per SYN, of which splitting is 9. Within the noise. | yes |
| Random tuples forged without an intermediate flow | No gain that the noise allowed to measure: 16 to 24 ns before, 14 to 20 after. Vector lanes would save about 10 ns, or 1.5 of the 37 cores of `line-rate.toml`, and were not built. | yes |
| Shared memory between the generators and the router | Not built: generators attach only to the tunnel or a veth device. | |
| Each server pinned to a core | Server CPU fell from 5.4 to 4.3 cores and the p99 did not (11.8, 14.9 ms). One hot server would also delay those on its core. | no |
| Fewer router workers, for fuller sends | Four saturated at 15 M/s: p99 1.3 s. | no |
| Send queues reuse their blocks | `free` and `malloc` were 11% of the servers' time; not measured apart. | yes |

## The tail

With the routers below saturation, the p99 stayed at 17 to 30 ms. Wrong guesses: the host's scheduling (a spinning and a
sleeping probe both lost about 0.2% of their time on most cores) and the filter's queue. Sampling every socket's queue showed up to 9 MB at
the clients alone, and timing the phases of their loop showed a stall of 10 to 12 ms every 0.75 s. It was the first access to
a new huge page of the connection table, for which the host maps 512 pages. The clients now map their tables beforehand. With
3 filter and 6 router workers the p99 went from 31 to 12 ms, and with 4 and 8 from 21 to 7. Both pairs also differ in the
reuse of send queues, the first in a client worker, and the second in the flush interval and pinned servers.

The sessions' p99.9 of 39 ms was one session: the busiest, at 6,000 requests/s. A reordered segment, probably from a filter
worker that took over a backlog, halved its flight of 13 KB, and the window then throttled it. It now halves the window.

`peak.toml` for 6 s on an idle 32-vCPU guest, alternating, with the time for which its vCPUs waited for the host:

| Commit | Handshake p99, ms (wait, s) | Router; flood; clients, cores | Filter cores |
|---|---|---|---|
| bace3f4 | 10.6 (24), 10.0 (41), 10.6 (2.0) | 8.5; 2.6; 5.7 | 2.83 to 2.95 |
| 6d5895b | 11.2 (41), 5.2 (5.0), 3.7 (0.6) | 6.5; 1.4; 3.9 | 2.85 to 3.05 |

What remains of the tail follows the host's load. In the same runs `line-rate.toml` saturated both commits: they generated
95 to 101 M/s and 108 to 117 M/s.

## Flush intervals

| Case | Problem | Change | Result |
|---|---|---|---|
| 60 servers | A flush every 4 rounds of 250 us adds up to 2 ms to a handshake. | Every 2 rounds | p50 of 3.2 ms, against 3.6 with 3 rounds and 2 fewer router workers |
| A flood that reaches the servers | Full queues are sent anyway, and the timed flushes doubled the sends. | Four times the interval from 64,000 packets/s per server | `kill-at-peak.toml`: p99.9 of 29 ms, on 30 cores. It was 1,027 ms on 24 cores without this. |
| 600 servers | A cold server costs about 100 us per wakeup, and flushes every 5 ms starved the servers and the runner. | Every 9 ms | With more cores too: from 98.9% to 99.93% answered |
| 8 filters | Each round made 8 half-empty sends, and 8 pinned cores were three quarters idle. | Every fourth round; filters under 0.3 cores are not pinned | See docs/performance.md |

## Sizing

The runner used one rate per worker for each role, as if every flood were SYNs through a filter, and rounded the client
workers up to the routers. A forged ACK costs the router twice what a SYN does, because it goes on to a server.
`lab/runner/sizing.py` now adds up the costs above for each kind of packet, at each change of the load or the path, and gives
all roles the same utilization. The target is 55%, because at 90% the slow phases of a core built queues of 10 ms and more.
The router count is a multiple of the filter's workers, so that a router worker has one output and need not hash.
