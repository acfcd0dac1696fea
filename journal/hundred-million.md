# The main job at 100 M, and under a mixed flood

## Problem

The [main job](one-filter.md) had passed at 60 M SYN/s. This entry has its runs after the [worker's second tuning](dpdk-memory.md), [work stealing](dpdk-work-stealing.md) and
[screening](screening.md). All are on the idle Xeon guest of 32 vCPUs, one frame per packet over memif, with emulated RSS and flow rules. No card was measured.

**At 100 M SYN/s on 12 filter cores, 99.92 to 99.99% of the players were answered within 3 s in the four runs that lost under 2% of their CPU time to the hypervisor.
No run passed the scenario:** the best had a p99 of 25 ms against 20, and the other three also answered under 99% of the flood. The runs that lost more answered fewer players.
**The mixed flood has not passed either.** At 42 M, and once at 56 M, it missed only the limit on the servers' CPU.

The lab makes three things easier than a deployment: `one-filter.toml` has no `peer`, only 100,000 forged packets/s reach the servers before the insertion, and three threads of each
server's daemon run under [`SCHED_IDLE`](mixed-flood-lab.md#who-disturbs-whom).

## Where the time goes

`lab/run lab/scenarios/one-filter.toml` at 0470e0a7: the best run at 100 M, with 12 filter workers, 8 memif workers and no stolen time. Times are net of RTT.

| Phase | Forged SYNs answered, M/s | Attempt: p99; p99.9, ms | Session request: the same | An attempt's p99 by server: median; 90%; worst | Replies by worker, M/s: least; most | The slowest 1% of attempts |
|---|---|---|---|---|---|---|
| No flood | | 10; 11 | 5; 6 | 10; 11; 12 | | The lab's flush intervals |
| Flood, no filter | 0.15; 99.8 undelivered | 11; 28 | 6; 20 | 11; 14; 31 | | 9% on one server |
| One filter | 99.0 | 25; 1,007 | 18; 31 | 25; 27; 29 | 8.02; 8.42 | 26% repeated a SYN; 26% within one 100 ms |
| Rotation | 99.9 | 43; 92 | 21; 80 | 44; 52; 61 | 8.20; 8.49 | 6% repeated a SYN; 63% within one 100 ms |
| Failover, 2 s | 88.5 | 1,008; 1,015 | 572; 610 | 1,008; 1,008; 1,011 | 7.02; 7.76 | All repeated a SYN |
| Spare filter | 100 | 34; 68 | 12; 63 | 33; 41; 46 | 8.16; 8.55 | 2% repeated a SYN; 60% within one 100 ms; 16% started late |

The median attempt took 6.7 ms, and the median request 4.8. Cores during the rotation; only the logs go to disk:

| Process | CPUs | Computing, in user space | Sending and receiving, in the kernel | Threads waiting for a CPU |
|---|---|---|---|---|
| Filter | 12 | 11.97, polling included | 0 | 0.01 |
| memif gateway | 8 | 8.05: 2.36 forging, 2.12 checking, the rest pausing | 0.01 | 0.04 |
| Clients; router | 2 | 0.37; 0.05 | 0.11; 0.17 | 0.07; 0.07 |
| Servers' receive path, BPF included | 10 | | 1.90 | 0.43 |
| Applications; their gateways | the same | 0.17; 0.30 | 1.27; 0.83 | 1.64; 3.20 |
| `syntick server`; the spare; the runner | the same | 0.17; 0.08; 0.08 | 0.23; 0.11; 0.04 | 2.51; 0.63; 0.02 |

**The limit is about 200 M SYN/s, so 100 M is half of it.** That is twelve workers at their [floor](dpdk-memory.md) of 151 cycles, at 2.5 GHz. Alone they answer 104 to 144 M.

**Why the slowest were slowest.** No worker and no server was behind. Most seconds have a p99 of 9 to 12 ms. A few bursts of about 100 ms hit all servers at once, and two of them put the run's p99
above 20 ms. They also come at 60 and 80 M, where the filter has room, and in some the clients start late. So the filter's rate is not their cause. Keeping the clients' records in memory
was [expected to end them](mixed-flood-lab.md#the-bursts), and did not. **The cause is unknown.**

**What stands in the way** is those bursts, and a margin of only 20% over the flood: with 5% or more of stolen time the workers fall to between 5 and 8 M each, and every lost SYN costs a player 1 s.

## Every run

"Flood" is the share of the SYNs that healthy filters answered. No session broke in any run.

| Commit | M SYN/s | Ring | Stolen, % | Verdict | Within 3 s, % | Flood, % | p99: attempts; sessions, ms |
|---|---|---|---|---|---|---|---|
| 87755aca, before the tuning | 100 | 4,096 | 9.2 | invalid | 97.04 | 80.2 | 3,013; 56 |
| 88deaa70 | 100 | 16,384 | 15.1 | invalid | 94.57 | 72.8 | 3,095; 35 |
| 88deaa70 | 100 | 4,096 | 8.4 | failed | 99.44 | 94.3 | 1,026; 89 |
| 88deaa70, with `perf` attached for 2 s | 100 | 2,048 | 1.6 | failed | 99.94 | 98.96 | 1,005; 21 |
| 46db0c8c | 100 | 4,096 | 7.2 | invalid | 98.91 | 91.5 | 3,005; 45 |
| 46db0c8c | 100 | 2,048 | 0.3 | failed | 99.92 | 96.9 | 1,007; 22 |
| 46db0c8c | 100 | 4,096 | 5.7 | failed | 99.62 | 95.1 | 1,011; 47 |
| 0470e0a7 | 100 | 4,096 | 0.0 | failed, on p99 alone | 99.994 | 99.84 | 25; 16 |
| 0470e0a7 | 100 | 4,096 | 0.7 | failed | 99.97 | 98.7 | 107; 21 |
| 46db0c8c | 80 | 2,048 | 2.2 | failed, on p99 alone | 99.993 | 99.72 | 63; 38 |
| 46db0c8c | 80 | 4,096 | 0.4 | failed, on p99 alone | 99.9998 | 99.98 | 40; 26 |
| 46db0c8c | 60 | 4,096 | 13.9 | invalid | 99.74 | 97.0 | 1,012; 35 |
| 0470e0a7 | 60 | 4,096 | 2.1 | **passed** | 100 | 99.99 | 18; 13 |
| 0470e0a7 | 60 | 4,096 | 2.5 | failed, on p99 alone | 99.95 | 99.60 | 23; 13 |

**Wrong guess:** after the first three runs, that the shortest ring is best, because it stays in the cache. Those runs differed in stolen time too. At equal stolen time 4,096 lost fewer SYNs than 2,048, at 80 and at 100 M.

## The mixed flood

`lab/run lab/scenarios/mixed-flood.toml --set peak_flood_pps=N`, with `peer`, after [three earlier runs](mixed-flood-lab.md#at-full-size) at 70 M. Each screened 99.81% of the forged ACKs and RSTs, and 99.76% in its worst second.
No session broke, and every run failed.

| Commit | M packets/s | Workers: filter; memif | Stolen, % | Within 3 s, % | SYNs answered, % | p99: attempts; sessions, ms | Servers' cores, limit +2 |
|---|---|---|---|---|---|---|---|
| 46db0c8c | 56 | 9; 5 | 0.0 | 100 | 99.996 | 15; 11 | **+2.94** |
| 0470e0a7 | 56 | 9; 5 | 3.3 | 99.992 | 99.37 | **76; 36** | **+2.32** |
| 0470e0a7 | 70 | 11; 5 | 2.0 | **99.56** | **95.2** | **1,013; 67** | +1.73 |
| 0470e0a7 | 42 | 9; 5 | 0.1 | 100 | 99.9995 | 12; 9 | **+2.11** |

The rise is mostly the daemons' user time: in the first run they made 164,000 [searches](dead-session-search.md), for forged ACKs that the filter had passed or that came before its insertion. 0470e0a7 gave a flood's searches a tenth of the time.
That was expected to save 1.2 cores, and saved 0.6 in the next run, which had more stolen time. **It was reverted for a regression, so only the first row has today's budget.** Nearly all that the filter passes is in the directory, probably because a fifth of the flood has players' addresses. The next step
is to profile the daemons, and to count how much of that belongs to closed sessions, which pass for 180 s.

## The demos

At 0470e0a7, on an idle EPYC of 32 vCPUs:

| Command | Result |
|---|---|
| `make demo`, twice | Passed: 99.9996% and 99.9994% at 10 M SYN/s. |
| `make demo-dpdk`, twice | Passed: 100% at 42 and at 36 M SYN/s, with a p99 of 15 and 14 ms. |
| `make demo-linux` | **Failed,** and was stopped after 620 s, with 10 to 19% of stolen time. The rolling restart answered 99.869%. |
| Its stage `maintenance` | **Failed** in a valid run: the rolling restart answered 99.862%, with 1,409 response timeouts and a p99.9 of 6.7 s (G16). The rotation answered 100%. |
| Its stages `full-rate`, `pulses` and `overload` | Stopped after 147 s. The three loads that ended were invalid, and answered 66, 47 and 33%. The clients ran out of descriptors. Undiagnosed. |

One suspect for G16 is from an audit on an overloaded machine. With `peer`, a request whose ACK a server has not seen [waits for the feeds](handshake-arbiter.md), and its data then needs one more
retransmission. After a daemon's outage of 1.4 s, that made five clients wait 3.6 s.
