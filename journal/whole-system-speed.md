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

## Full-size runs of 0.2.0

Two 32-vCPU EPYC guests with AVX2 and Linux 6.18, which ran nothing else. Every run is listed, and none was alternated with 0.1.0.
`large-fleet`, `rotation`, `forged-completions` and the command times were not run; [their figures](release-figures.md) are of 0.1.0.

### `make demo-linux`

The first run, at 10d2a3d, had 2,262 s of steal time in 562 s. An outer timeout then ended it, at the start of `one-server`. The
second, at d6896a4, had 31 s in 231 s. It ran the stages that the first had not reached, and `faults` again to separate the host's
share of that failure. No session broke in either.

| Run | Stage | SYN/s | Verdict | Answered in 3 s; p99 | Details |
|---|---|---|---|---|---|
| 1, 2 | `start` | | passed | | Unlimited flood: 712,000 and 1,015,000 answered/s. |
| 1 | `curl` | 300,000 | passed | | |
| 1 | `connections` | 300,000 | passed | 100%; 11 ms | |
| 1 | `faults` | 284,000 | failed, load invalid | 73.6%; 8.0 s | 73% started on time. Outages in ms: kill 262, carrier back 4,282, host lost 1,486, host back 1,869, removal 977. |
| 1 | `maintenance` | 300,000 | passed | 100%; 13 and 18 ms | The rolling restart took 124 s. |
| 1 | `rollout`: detach | 120,000 | passed | 100%; 24 ms | |
| 1 | `rollout`: attach | 120,000 | failed, load invalid | 87.2%; 9.0 s | 196 s; 83% started on time; 74,606 timeouts and 15 resets. |
| 1 | `overload` | | passed | | 92% shed, and BFD stayed up. |
| 2 | `faults` | 650,000 | failed | 100%; 1.7 s | 23% retransmitted. Outages in ms: insertion 1,282, removal 1,414, kill 43, carrier lost 5, host lost 147, the others at most 9. |
| 2 | `one-server` | 250,000 | passed | 100%; 6 ms | SYNs and ACKs alike. |
| 2 | `full-rate` | 3.49 M | passed | 100%; 46 and 37 ms | Unlimited flood: 4.66 M answered/s. |
| 2 | `full-rate-faults` | 3.13 M | failed | 94.7%; 3.7 s | 6,040 of 965,542 not started. Most connections retransmitted for 2.3 to 3.4 s after each fault of 0.5 s. |
| 2 | `pulses` | 3.5 M | passed | 100%; 22 ms | At most 1.1 ms of a pulse passed. |

- Host contention was the first guess for `faults`, and does not explain run 2, which had no steal time during that stage. Its two outages
  are in the intervals without the filter. The likely cause, not confirmed, is that the calibration overrates the direct path:
  `_find_sustained_rates` accepted 812,000 SYN/s from a trial of 2 s that ignores the clients' success.
- `full-rate-faults` had 5 to 8 idle cores and at most one of steal time; its cause is not diagnosed. Earlier
  single runs of that stage passed at 3.6 M (p99 1.1 s) and failed at 3.9 M with 8 server cores (81%), and `faults` passed at 520,000.
- The cause of the 15 resets in `rollout` is unknown, and that stage has not run on a quiet host.

### Scenarios

`demo` and its controls are `make demo` at 10d2a3d, which passed with P1 to P4 and P6 held. The others are at d6896a4.

| Scenario | M SYN/s | In 3 s | First SYN | Worst second | p99; p99.9, ms | Filter cores; MiB | Steal, s | Verdict |
|---|---|---|---|---|---|---|---|---|
| `demo` | 10 | 99.9997% | 99.93% | 99.997% | 5.8; 61 | 1.99; 121 | 6 | passed |
| Control with the filter | 10 | 100% | 100% | 100% | 2.9; 3.3 | 1.46; 122 | | passed |
| Control without it | 10 | 17.3% | 0.26% | 0% | 7,002; 7,004 | | | failed, as it must |
| `peak` | 15 | 100% | 100% | 100% | 4.0; 12 | 2.94; 133 | 0 | passed |
| `kill-at-peak` | 15 | 100% | 99.87% | 100% | 7.5; 11 | 2.81; 121 | 15 | passed |
| `few-tuples` | 15 | 100% | 100% | 100% | 6.6; 7.4 | 2.83; 121 | 5 | passed |
| `reconnect-storm` | 15 | 100% | 98.91% | 100% | 1,002; 1,009 | 3.00; 121 | 22 | passed |
| `filter-changes` | 10 | 99.996% | 99.25% | 99.95% | 5.6; 137 | 2.30; 122 | 8 | passed |
| `overload`, outside it | 14.9 | 100% | 100% | 100% | 3.0; 19 | 1.00; 98 | 0 | passed |
| `line-rate` with `flood.0.rate_pps=70e6` | 70 | 77.8% | 52.1% | 55.9% | 7,014; 7,025 | 5.00; 144 | 20 | failed P4 |
| `no-filter` | 10 | 99.9997% | 99.998% | 99.99% | 5.4; 7.2 | | 6 | passed |
| `full-servers` | 10 | 99.994% | 99.90% | 99.95% | 4.9; 17 | 2.40; 122 | 8 | passed |

- In `line-rate` the filter was saturated at 5.00 cores, answered at most 52 M/s and shed 341 M of 700 M SYNs. The release's pass at
  this rate was with AVX-512. The AVX2 run above had 8 workers, used 5.2 cores and answered 99.85%.
- In `overload` the measured capacity was 7.4 M SYN/s, and the worker answered 0.2 to 0.6 M/s of twice that, against 2.3 M/s in the
  release. Both results suggest that a saturated tunnel worker now answers less than it did; neither has been profiled.

### One core

One run each at d6896a4; million packets/s, median (range) of its rounds. The core's speed changed by a factor of 1.8 within
`bench/run core`, so its medians are not comparable with each other: `ordinary` 31 (29 to 55), `filter` 53 (28 to 55), `hostile` 19
(17 to 29), `forged_acks` 31 (19 to 33), `filter_lookups` 17 (11 to 18), `ordinary_scalar` 13 (8 to 14). `below_cap_vs_no_cap` was 1.00.
[The performance page](../docs/performance.md#one-filter-core-on-a-tunnel) has the other ratios and `bench/run tunnel`. The four goal
ratios are within 0.05 of the release's on AVX2.
