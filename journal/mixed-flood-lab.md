# Mixed floods, bots and peers in the lab

## Problem

The [main job](one-filter.md) had only SYNs at full speed: ACKs and RSTs took the router's tunnel, at a few million a second. Nothing judged screening,
no generator completed handshakes without being a player, and `peer` was too costly to turn on. Unless noted, figures are single runs on 5 vCPUs of the
Xeon while its other 27 were busy, one frame per packet over memif.

## Design

| Question | Options | Choice |
|---|---|---|
| Recognizing a passed segment | A marker would let a filter cheat. A table of sent frames costs a cache miss for each. | As for SYNs: the sequence number is a hash of the tuple, plus the random acknowledgement number. |
| Floods from a table of tuples or players' addresses | Varying 16 frames from one template is cheapest, but they would share a tuple and spare the filter 15 cache misses. | Every frame is forged from its own tuple. |
| The screened share's denominator | All offered frames would count an overflowing ring as screening, and SYN-ACKs are always dropped. | The ACKs and RSTs that entered a ring. One that passes counts as passed, also if the lab cannot deliver it. |
| Its interval | A whole run hides a cold filter: 0.2 s of 26 is under 1%. | The worst window of a second. One starts at every sample, so also at the insertion and the takeover. |
| Bots | A generator of their own would need a second path and TCP. | One more kind of connection in the clients' process, without an entry in the address pool. |
| `max_connections` on Linux | A server has several application processes above 19,000 descriptors. Equal parts of the limit would refuse early. | One counter in a shared file. |
| `peer` on simulated servers | The product's forwarding is BPF. A second copy of its arbiter and ranks would test only itself. | The product's feed, so that tunnel filters screen, and a table of owners in shared memory without lag. P9 is not exercised. |
| A demo that passes on any idle machine | A calibration without the hosts was wrong by a factor of two on the EPYC. | Start at half of the capacity, and halve the load after a run that misses only speed criteria. Every run is listed, and any other failure ends the demo. The mixed flood is no stage of it, because no full-size run has passed. |

## The generator's cost

One memif worker beside two filter workers, in ns for each frame:

| Change | 14 M SYN/s: send; check | 11.7 M mixed: send; check | Verdict |
|---|---|---|---|
| Eight entries in rounds of 40 µs | 28; 24 | 56; 14 | |
| Prefetching the tuples in passes, and rounds of 64 µs | 25 to 30; 21 to 24 | 46; 13 | Kept. Not measured apart. |
| Also clones of both loops for AVX2 and AVX-512 | 29; 24 | 40; 11 | Within the noise for SYNs. Not kept. |
| Instead, prefetching to L2 32 frames ahead | 26; 24 | | No gain. |
| As a bound: frames copied unchanged, and no check | 25; 18 | | |

**The generator is within 15% of its floor, which is the transfer of two cache lines in each direction.** The profile is flat, which suggested a limit on instructions,
and a vector version was planned. The last row ended that plan: the checks cost 5 ns, and forging nothing measurable. So 100 M needs about 5.5 cores, and gets 8 workers; the
mixed 70 M needs 4.2, and gets 6.

## Who disturbs whom

| Change | Effect |
|---|---|
| The spare's workers idle on the hosts' CPUs, and move to the polling ones when the router selects it | At niceness 19 they woke 12,000 times a second on those CPUs, and kept that niceness after the takeover. Not measured apart. |
| The `syntick server` processes run under `SCHED_IDLE` | 20 servers with `peer` on 3 CPUs: the attempts' p99 fell from 88 to 14 ms, and the requests' from 55 to 9.6. **At full size it starved the feeds, and the filter rightly screened nothing.** |
| Only their threads for requests, searches and listings do | With a third more load: 18 ms, against 1,393 without it. Kept. |
| Instead, a time slice of 10 ms for all their threads, which others preempt | 1,206 ms. They need less CPU at that moment, not later CPU. |

All daemons start together and get the runner's requests together, so they also wake together. A real host has an idle core for that, but here the players'
packets waited for whole time slices behind them. Their CPU time still counts for `max_server_core_increase`.

## The bursts

The main job had bursts of slow responses on all servers at once, without stolen time. Two full-size runs with one seed had them at the same times: 8.5, 12.9, 17.0 and 24.4 s, and
9.5, 13.9, 18.2 and 26.5 s. In many, attempts also started late, by up to 141 ms. Those are two series with a period of 4.4 s, one for each client worker, and in that time a worker
writes 8 MiB of records. The workers now keep their records and their lists of free ports in memory that they touch before the run.
Linux's repeated SYN-ACKs, the earlier suspect, come at other times.
The cause was inferred from those times. No quiet full-size run has confirmed the cure: the one below had late starts at other times, beside 10% of stolen time.

## At full size

`mixed-flood.toml` at 70 M, on the Xeon's 32 vCPUs, with 12 filter and 6 memif workers. **No run has passed.**

| Run | Stolen, % | Verdict | Screened, %: all; worst window | Within 3 s, % | SYNs answered, % | p99: attempts; sessions, ms | Servers' cores | Broken; half-accepted |
|---|---|---|---|---|---|---|---|---|
| Starved feeds, rings of 16,384 | 18 | invalid | 0.08; 0 | 98.3 | 83.9 | 3,030; 385 | +1.06 | 0; 0 |
| Other programs took 3.7 of the filter's CPUs | 3.9 | invalid | 99.82; 99.78 | 65.8 | 77.4 | 28,417; 25,412 | +0.76 | 2,980; 64,356 |
| Nearly idle machine, rings of 4,096 | 9.6 | failed | 99.81; 99.76 | 99.67 | 95.6 | 1,034; 268 | +1.53 | 0; 0 |

In the second, the segment rings of the workers that shared a CPU presumably stayed full, and a flow always hashes to the same ring. The third accepted 11 of 680 M forged ACKs, against a bound of 62.
Its hosts' 12 CPUs were saturated, with about 180 threads of the daemons waiting, so its rise in cores is a lower bound. The runner's samples were then up to 5 s apart, and so were its windows; the gateway now has a timer of its own.
With `peer` the hosts need 9 cores before the flood, against 6 to 7 without, so `one-filter.toml` keeps it off, and keeps its 100,000 unfiltered SYN/s.

The runs' extra 60 to 100 s on the EPYC did not recur on the Xeon. Each run now prints the time of its stages: 11 to 17 s of start-up, 6 to 12 for the sessions and 4 of cleanup.

## What the mixed flood found

With 99.6% screened, eight servers still took 1.07 more cores. Each forged ACK that reached one cost a [search](dead-session-search.md) of 0.45 ms, and the first 7,000 on each
server all had the budget for it. Repeated ACKs were the first guess, and wrong: 1,000 random ones a second caused 5,096 searches in 8 s.
The filter's budget for unknown segments is now a fixed rate, where it was one in 256, and bare ACKs get 2.5% of a core.

A run then failed with 2 forged accepts of 15,000 delivered ACKs, which looked like a connection that opened twice. The judge was wrong: a screening filter passes
every ACK whose cookie is valid, so it had made 25 M guesses. Screened ACKs now count in N. **Screening does not lower the rate of forged accepts.**
