# The main job on one DPDK filter

## Problem

The 15 M SYN/s of [customer-size.md](customer-size.md) took 18 filters and 96 machines. The target is one filter on 12 cores, with 60 M SYN/s
required and 100 M as the goal, beside 60 Linux servers, 30,000 connections/s and 1 M sessions, all on one machine of 32 vCPUs.

[Later runs](hundred-million.md) have a faster filter. Here, **60 M passed the last three runs, in a row, on an idle Xeon that lost under 2% to its hypervisor. 100 M is missed:** its one run there answered 99.82% of the players and 95.6% of the flood.
No run before those passed at 60 M. The best answered 99.995% of the players in time and 99.7% of the flood, but had a p99 of 40 ms against 20.
One run passed at 50 M. At 40 M with the final lab, three of six passed with the default ring: two failed on p99 alone, and one had too few workers.
Every rate here is one frame per SYN over memif, with emulated RSS and flow rules. No card was measured.

## Where the time goes

`lab/run lab/scenarios/one-filter.toml --set flood.0.rate_pps=60e6` on the Xeon, with 12 filter workers and 6 memif workers: the best run at that rate before the last three.
The hypervisor withheld 3.1% of the CPU time. Every figure is from its report. Times are net of RTT, and omit no sample.

| Phase | Forged SYNs answered, M/s | Attempt: median; p99, ms | Session request: the same | An attempt's p99 by server: median; 90%; worst | Replies by worker, M/s: least; most | The slowest 1% of attempts |
|---|---|---|---|---|---|---|
| No flood | | 7.8; 11 | 3.9; 5.6 | 11; 11; 12 | | The lab's flush intervals |
| Flood, no filter | 0.15; 59.7 undelivered | 7.9; 21 | 4.0; 10 | 21; 24; 26 | | 33% within one 100 ms |
| One filter | 59.5 | 7.0; 37 | 5.2; 24 | 37; 39; 41 | 4.94; 4.98 | 21% repeated a SYN; 25% within one 100 ms |
| Rotation | 60.0 | 6.9; 50 | 5.2; 21 | 51; 57; 64 | 4.99; 5.00 | 9% repeated a SYN; 51% within one 100 ms |
| Failover, 2 s | 53.8 | 7.8; 1,009 | 5.8; 274 | 1,009; 1,009; 1,009 | 4.46; 4.49 | All repeated a SYN: the router needs 0.21 s |
| Spare filter | 59.7 | 7.8; 26 | 5.8; 15 | 26; 32; 35 | 4.95; 4.98 | 52% repeated a SYN; 29% within one 100 ms |

Cores during the rotation. Nothing but the clients' records and the logs goes to disk, which was not timed.

| Process | CPUs | Computing, in user space | Sending and receiving, in the kernel | Threads waiting for a CPU |
|---|---|---|---|---|
| Filter | 12 | 11.83, polling included | 0 | 0.15 |
| Spare filter | the same | 0.02 | 0.12 | 3.2, by its low priority |
| memif gateway | 6 | 6.09: 2.52 forging, 1.79 checking, the rest pausing | 0.02 | 0.07 |
| Clients; router | 2 | 0.50; 0.07 | 0.14; 0.21 | 0.16; 0.10 |
| Servers' receive path, BPF included | 12 | | 2.41 | 0.46 |
| Applications | the same | 0.21 | 1.60 | 1.72 |
| Servers' gateways | the same | 0.37 | 1.02 | 3.21 |
| `syntick server`; the runner | the same | 0.19; 0.09 | 0.30; 0.04 | 1.40; 0.03 |

**The limit is about 180 M SYN/s, so 60 M is a third of it.** A worker's [floor](dpdk-speed.md) on this Xeon is about 67 ns for each frame, which makes 179 M on twelve.
The whole machine gives the same: 24.8 cores remain beside the other 7.2, for 67 ns in the filter and the measured 72 ns in the generator. Both
counts take a vCPU for a core that nobody shares.

**Why the slowest were slowest.** No server and no worker was behind the others: the worst server had 2 to 4% of the slowest attempts. They come in bursts
that hit all servers at once.

- A polling vCPU that the hypervisor stops for over 1.6 ms overflows its ring of 8,192. Each real SYN in the overflow costs 1 s.
- On the EPYC, the p99 of each second doubles at 9 to 11 s and 17 to 19 s. That is 7 and 15 s after the unfiltered flood, when Linux repeats its SYN-ACKs on all
  60 servers. The timing is the only evidence.
- Both good runs on the Xeon had a burst at 24 s, and one at 10 or 14 s, with little stolen time and no rise in any role's CPU. In some the clients started late too.
  The clients alone, at full load, never did. [A later analysis](mixed-flood-lab.md#the-bursts) points to their record files.

**What stands in the way.** On the Xeon, the hypervisor withheld 15 to 25% in six of eight runs, mostly once the workers polled. On the EPYC, twelve workers
answered 84 M alone, and 52 to 64 M beside the hosts. Its workers differed by up to 47% (4.6 to 6.7 M), and RSS gives each the same share, so the slowest sets the rate.
A profile of a worker during a Xeon run was flat, with 11% in the largest function. The next step is a run on cores that nobody shares.

## Design

| Question | Options | Choice |
|---|---|---|
| How the flood reaches the filter | The lab's estimate for the router's tunnel is 140 ns for each packet before any gateway, or 14 cores at 100 M. A tap, as in the prototype, cost 0.75 cores for 15,000 connections/s. | One process forges into the rings, and is each filter's tunnel endpoint for the router's packets. |
| A real SYN at a full ring | Written first, it would always find the slot that has just been freed. Written last, never. | It joins a batch of the flood, with that batch's chance. |
| Liveness | An answer by the gateway would hide a paused filter. | The probe crosses the filter as an ACK on its control queue. |
| The spare | An `insert` event after the kill would be the lab doing the router's job. | A backup route in the router. |
| The flood without a filter | 60 veths carry a few hundred thousand frames/s on these cores. | 100,000/s go on, and the rest is reported. **Those 2 s do not test servers under the flood.** |

The runner relays path changes to the gateway, so the flood reached an inserted filter about 45 ms after the players did.

The scenario is lighter than its first draft in three ways, each chosen after a failed run: no `peer`, 30,000 session requests/s instead of 100,000, and
100,000 unfiltered SYN/s instead of 200,000. Its filters have no clock offset. Its worst second must reach 99%, as in the other scenarios; the draft had 99.9%.

## What each change gained

Twelve servers with a fifth of the load, on the Xeon, one run each. Cores of the hosts, their gateways and their applications:

| Change | Cores | Verdict |
|---|---|---|
| At first, on 5 CPUs | 1.73 and 1.80, in two runs | |
| On 2 CPUs; also each host pinned to one | 1.46; 1.51 | Pinning was expected to save wakeups. At full size it raised the sessions' p99 from 20 to 59 ms. Rejected. |
| Pinned, with `SCHED_BATCH`; also one application process; also no NAPI threads | 1.48; 1.41; 1.41 | Only the single process was kept. |
| On 5 CPUs: one application process, and a gateway that wakes twice for each flush | 1.53 | Kept. |
| Also a flush every 3 ms instead of 2 | 1.25 | Kept. It adds 1 ms to an attempt. |
| Also 30% of the session requests | 1.08 | Kept. |

The rest of that profile is Linux's TCP. At full size, mostly one run each, on hosts whose speed varies by more than most of these gains:

| Change | Effect |
|---|---|
| `peer` on all 60 servers | Their processes took 4.1 cores instead of 0.65. Off. |
| Rings of 4,096 instead of 16,384; of 2,048 instead of 8,192 | 58.7 M instead of 45.4; 58.2 instead of 52.0, on the EPYC. A small ring stays in the cache, and a large one outlasts a stall. The default is 8,192; **2,048 suits the EPYC better.** |
| No libfaketime in the filter, and the spare at niceness 19 | Its lock was expected to be the limit, and was not: 45.4 M after, 43.9 before, at an offered 60 M. At an offered 100 M, 58.7 and 49.1. |
| The router flushes the servers in six turns; the memif workers pause between rounds | Not measured apart. With unpinned hosts, the p99 without a flood fell from 17 ms or more to 12 or 13 in most runs. |
| A stalled memif worker catches up only into a nearly empty ring | Before, the flood lost 15 to 20% where the lab's own bursts overflowed the rings. After, 5 to 9% with similar stolen time, and the shortfall makes a run invalid. |

## Every run at full size

Each has 902,480 attempts. The Xeon is an Emerald Rapids with Linux 7.3. The EPYC is a Zen 3 with Linux 6.18, and a new guest for each group of runs.
Workers are the filter's and the gateway's. "Flood" is the share that healthy filters answered. No session broke, except where noted.

| Machine | M SYN/s | Workers | Ring | Verdict | Within 3 s, % | Flood, % | p99: attempts; sessions, ms | Stolen, % |
|---|---|---|---|---|---|---|---|---|
| **The final lab, later, on an idle machine** | | | | | | | | |
| Xeon | 60 | 12, 6 | 8,192 | **passed** | 99.9992 | 99.95 | 14; 11 | 1.9 |
| Xeon | 60 | 12, 6 | 8,192 | **passed** | 100 | 99.83 | 12; 7.8 | 0.4 |
| Xeon | 60 | 12, 6 | 8,192 | **passed** | 99.9996 | 99.98 | 12; 7.8 | 0.1 |
| Xeon | 100 | 12, 8 | 2,048 | failed | 99.82 | 95.6 | 1,007; 20 | 0.4 |
| **The final lab** | | | | | | | | |
| Xeon | 40 | 8, 4 | 8,192 | **passed** | 99.9998 | 99.92 | 15; 11 | 4.4 |
| Xeon | 60 | 12, 6 | 8,192 | failed | 99.995 | 99.74 | 40; 20 | 3.1 |
| Xeon | 60 | 12, 6 | 8,192 | invalid: 94% offered | 99.71 | 94.6 | 1,018; 42 | 20 |
| Xeon | 60 | 12, 8 | 4,096 | invalid | 98.90 | 90.8 | 1,056; 45 | 16 |
| EPYC | 30 | 10, 5 | 8,192 | **passed** | 100 | 100.00 | 17; 12 | 0.3 |
| EPYC | 40 | 12, 6 | 8,192 | **passed** | 100 | 100.00 | 16; 12 | 0.5 |
| EPYC | 40 | 12, 6 | 8,192 | **passed** | 100 | 100.00 | 16; 13 | 0.3 |
| EPYC | 40 | 12, 6 | 8,192 | failed | 100 | 99.99 | 30; 24 | 2.2 |
| EPYC | 40 | 12, 6 | 8,192 | failed | 100 | 99.89 | 33; 27 | 4.2 |
| EPYC | 40 | 12, 6 | 4,096 | failed | 99.98 | 99.72 | 65; 41 | 4.9 |
| EPYC | 40 | 8, 4 | 8,192 | failed | 99.60 | 95.2 | 1,011; 10 | 1.0 |
| EPYC | 50 | 12, 6 | 2,048 | **passed** | 99.996 | 99.75 | 19.6; 15 | 1.1 |
| EPYC | 58, by `make demo-dpdk` | 12, 6 | 8,192 | failed | 98.16 | 87.9 | 3,017; 119 | 7.6 |
| EPYC | 60 | 12, 6 | 2,048 | failed | 99.88 | 97.6 | 1,011; 25 | 3.9 |
| EPYC | 60 | 12, 6 | 8,192 | failed | 98.44 | 87.7 | 3,010; 20 | 2.9 |
| EPYC | 100 | 12, 8 | 8,192 | failed | 89.5 | 64.6 | 7,013; 25 | 0.8 |
| **Before the limit on catching up** | | | | | | | | |
| Xeon | 40 | 8, 4 | 4,096 | invalid | 99.985 | 98.7 | 38; 16 | 25 |
| Xeon | 60 | 12, 8 | 4,096 | invalid | 99.20 | 85.1 | 1,041; 60 | 19 |
| Xeon | 60 | 12, 6 | 4,096 | invalid | 99.35 | 80.2 | 1,020; 40 | 18 |
| Xeon | 60 | 9, 6 | 16,384 | invalid | 95.6 | 76.0 | 3,016; 19 | 15 |
| **Also with pinned hosts, and one flush for all** | | | | | | | | |
| EPYC | 25 | 8, 4 | 16,384 | invalid | 99.71 | 96.4 | 1,036; 104 | 20 |
| EPYC | 45 | 12, 6 | 16,384 | failed | 99.75 | 97.2 | 1,014; 59 | 0.4 |
| EPYC | 45, unpinned | 12, 6 | 16,384 | failed | 99.87 | 97.9 | 1,012; 20 | 0.5 |
| EPYC | 60 | 12, 8 | 4,096 | failed | 99.67 | 96.6 | 1,013; 53 | 1.5 |
| EPYC | 60 | 12, 8 | 16,384 | failed | 95.0 | 78.4 | 3,139; 81 | 2.4 |
| EPYC | 100 | 12, 8 | 16,384 | failed | 85.7 | 61.3 | 7,018; 53 | 0.3 |
| **Also with libfaketime, and 200,000 unfiltered SYN/s** | | | | | | | | |
| EPYC | 35 | 10, 5 | 16,384 | failed | 99.70 | 97.1 | 1,014; 39 | 0.3 |
| EPYC | 45 | 12, 8 | 16,384 | failed | 99.29 | 94.5 | 1,045; 99 | 1.3 |
| EPYC | 45, unpinned, 2 ms flushes | 12, 8 | 16,384 | failed | 98.56 | 91.4 | 3,015; 116 | 2.9 |
| EPYC | 60 | 12, 8 | 16,384 | failed | 93.8 | 77.8 | 7,012; 88 | 1.8 |
| EPYC | 60, unpinned | 12, 8 | 16,384 | invalid | 87.1 | 71.3 | 7,039; 126 | 13 |
| EPYC | 100 | 12, 8 | 16,384 | failed | 75.0 | 52.6 | 7,157; 82 | 3.4 |
| **The first draft** | | | | | | | | |
| EPYC | 60 | 8, 6 | 16,384 | failed | 75.5 | 65.3 | 7,048; 62 | 4.7 |
| EPYC | 60, with `peer` | 8, 6 | 16,384 | failed | 77.9 | 68.3 | 7,084; 104 | 0.3 |
| EPYC | 100 | 12, 8 | 16,384 | invalid; 7,816 broke | 16.4 | 62.0 | 24,596; 26,178 | 1.4 |
| EPYC | 100 | 12, 8 | 4,096 | invalid; 8,931 broke | 14.4 | 58.3 | 29,610; 25,010 | 4.7 |
| EPYC | 100 | 10, 10 | 16,384 | invalid; 2,409 broke | 18.4 | 54.2 | 17,686; 19,835 | 3.2 |

In the last three the hosts, the clients and the router overloaded their 12 CPUs, and the router lost 16 to 24% of its input. Responses took about the 30 s after which a
session counts as broken; the outcomes were not read. They also had 6 to 138 half-accepted connections, and 505 to 1,133 SYNs that reached servers after the insertion. Before the final lab,
stolen time mostly covers only the CPUs that do not poll.

## Open

- `make demo-dpdk` measures the capacity without the hosts. Running at 70% of it passed on 5 Xeon CPUs at 5.6 M, and was too much for the EPYC. It now runs at half, which would have been 42 M there.
- The lab gives a worker 5 M SYN/s, which is too much for the EPYC: 40 M needs `lab.filter_workers=12` there.
- Three runs on the EPYC took 60 to 100 s longer than the usual 75 s, outside their 30 s of load. The cause was not looked for.
- `flow_rules = false` was not run at full size.
