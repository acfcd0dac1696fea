# The DPDK filter's speed

## Problem

The goals were 15 M SYN/s on one core, 148.8 M on twelve, and 0.8 of a reflector. The [prototype](dpdk-transport.md) had 12.4 to 14.2 M, 128.5 M and 0.64
on a Xeon. Its generator took as many cores as the filter, which the main job cannot spare.

This is the first attempt; the [second](dpdk-memory.md) overturned some of its verdicts. **All three goals were missed.** Every figure is over zero-copy memif with DPDK 22.11, one frame for each SYN, five client stacks and 10% IPv6. None is from a card.

| Machine | One core, M SYN/s | Twelve | Of the reflector |
|---|---|---|---|
| Xeon (Emerald Rapids, AVX-512), 3 vCPUs of a guest whose other 29 were busy | 9.1 (8.5 to 11.2) | | 0.52 (0.43 to 0.71) |
| EPYC (AVX2, 512 KiB of L2), an idle guest on a shared host | 7.9 (6.8 to 12.9) | 87 (74 to 103) | 0.47 (0.37 to 0.52) |

These are `bench/run dpdk` at 68798ef8, with 11 and 13 rounds. The prototype's Xeon was never idle, so its figures were not repeated. The port of the prototype answered 8.0 M on the busy one.

An earlier run on the EPYC, at 23f8796e and with slower vCPUs, gave 27, 46, 66 and 81 M with 4, 8, 12 and 16 workers, each beside one generator core. So a worker's rate
falls from 6.8 to 5.0 M as the guest fills. Beside the main job's 60 hosts, with rings of 16,384, it was 3.6 to 4.6 M.

## Where the time goes

A saturated worker on the Xeon, by `perf` with a timer, since the guest has no hardware counters. Cycles assume the prototype's 2.95 GHz.

| Part | ns for each frame | Cycles | Its floor |
|---|---|---|---|
| DPDK's `net_memif`: receive, refill, transmit, free | 41 | 120 | The same: scalar code with about 35 stores for each frame |
| Vector lanes: parse, check, hash, look up, build | 28 | 84 | With the last row, 26 ns, which is `Filter` in memory. SipHash alone is 152 operations for 8 SYNs on 2 ports: 10 cycles. |
| Copying the reply into the mbuf | 10 | 30 | |
| Link headers, and sorting by family | 7 | 21 | |
| Counters, clocks, the list of prefetches | 7 | 21 | |
| **Sum** | **93** | **276** | **67 ns, or 198 cycles** |

So the worker is at 1.4 times its floor. The reflector needs about 49 ns, so even a worker at the floor would have **0.73** of it: 0.8 is out of reach with this driver.
On the EPYC the driver's share is 36%, and 45% with twelve workers and rings of 16,384. A saturated worker never waits for frames, and has no tail.

The prototype's 0.64 was against a slower reflector, which prefetched both cache lines of each frame. A reflector needs one, and that
is the benchmark's. An early version of the worker had 0.60 of the first, and 0.48 of the second.

## What each change gained

Two or more daemons run on the same CPU, and one generator each floods them in turn for 40 to 150 ms. A figure is the median ratio of 9 to 101 such rounds, on the Xeon.
Two copies of one binary differ by up to 2% there, and by up to 4% on the EPYC, where the first of a round was up to 10% slower.

| Change | Gain | Would a card get it? |
|---|---|---|
| [Known SYNs](known-syn-tags.md) are hashed and looked up on lanes | 5%; in memory, `Filter` went from 0.61 to 0.78 of the bare responder | Yes, and the tunnel |
| One batch for each address family | 2%; 12% with half IPv6 | Yes |
| Batches of 256, not 128 | 6 to 7%. Before the two changes above it lost 4%. | Yes |
| Prefetching in all three passes, not only on the lanes | 3%; 8% on the EPYC | Less: Intel's cards write to the last-level cache |
| No first pass for a batch with IP options | 5% on that shape | Yes, and the tunnel |
| For that batch, no scattering, and a vector sum of the options | 11% on that shape | Yes, and the tunnel |
| Two batches of SYNs between polls of the other queues, while those only trickle | 8% under overload | Yes |

The first sort by family put IPv6 segments behind IPv4 replies, where a full transmit ring drops them. The system tests found it. Passed frames now leave first, in their order of arrival.

## What failed

[first-attempt.patch](dpdk-speed-trials/first-attempt.patch) applies to 68798ef8, and has most of the switches and the script that compares them.

| Trial | Xeon | EPYC, one core; twelve | Verdict |
|---|---|---|---|
| Prefetching memif's descriptors (memif only) | 0.96 to 0.99 | 1.13; 1.06 and 1.09 | Needs the driver's private addresses |
| Transparent huge pages for the mbufs (a card has real ones) | 1.02 | 1.05 and 1.15; 0.97 | DPDK aligns its memory only at some sizes |
| The generator demotes its lines to the last-level cache, like a card | 1.05 to 1.07 | | Costs the generator 20 ns |
| `prefetcht0` or `prefetcht1` for `prefetchw` | 0.95 and 0.96 | 1.09 and 1.02 | |
| No prefetching during the previous batch | 0.92 | 0.85 | |
| Batches of 64; of 512 | 0.90; 0.89 | 0.99 for 64 | |
| Rings of 512; of 4,096; of 16,384 | 1.03; 0.93; 0.87 | On twelve: 1.05; 1.07; 0.89 | The default stays 2,048 |
| Transmitting 32 frames at a time, between prefetches | 0.97 | | |
| Steps of 32 to 128 frames inside a batch, to stay in L1 | 0.97 to 0.98; 0.90 to 0.96 with a shorter prefetch distance | | |
| Swapping the MAC addresses in the first pass; prefetching to L1 in the last; prefetching the tags | 0.98 to 1.02 | | |
| A branch on the family, for 15 fewer instructions | 1.01; 0.93 with half IPv6 | | |
| No lookup of known SYNs, as a bound | 1.07, in three rounds | 1.11; 1.10 and 1.14 | The table must stay |

**Wrong guesses.** That transfers between cores were the limit: a reflector that moves one line instead of two is only 10% faster. That misses of L1 were: four ways
to avoid them gained nothing. The samples are spread evenly over the driver's and the lanes' instructions, as on a core that shares its units with another thread.

**What stands in the way** is the driver. A memif client of our own, without mbufs, could remove most of its 41 ns. It was not built, because no card would gain, and
the benchmark would no longer run the product's DPDK path. Cards have vector drivers, so memif probably overstates this part, but none was measured.

## Overload

Five times the capacity arrives at one worker, beside 300,000 segments/s, which is all of the main job's sessions.

| Queues | Segments lost | Replies, of the capacity: Xeon; EPYC |
|---|---|---|
| The generator sorts the frames, as a card's flow rules would | 0 in every round | 0.88; 0.84 |
| One queue | 79% | 0.99; 0.96 |

The goal of 0.9 is missed with steering. A segment costs about three SYNs there, probably because its ring turns once in 7 ms and its mbufs have left the caches. With
25,000 segments/s, a twelfth of them, the Xeon had 0.97.

Loss begins at about half of the capacity, 4.1 M/s (2.4 to 6.0) on the EPYC in trials of 0.5 s, because a ring of 2,048 then lasts 0.5 ms and a vCPU can pause for longer.
The first version of that trial started each flood after silence, and so measured the [idle worker's sleep](dpdk-transport.md#idle-workers).

## The generator

One core sends and checks. ns for each frame on the busy Xeon:

| Version | Send | Receive and check | Together |
|---|---|---|---|
| Every packet from `PacketForger`, then copied | 51 | 39 | 78 on one core |
| One packet in 16 forged, and the others varied from it; a shorter check | 20 | 26 | 46 |

The idle EPYC needs 27 to 37 ns beside one worker, and 43 to 46 ns beside twelve. So the aim of 40 ns is met only on a quiet machine.

- Each frame is still written once, with its own source address, port and sequence number. Frames of one template share their TTL, options and timestamp, and in IPv6 a /96.
  A flood with fixed tuples or clients' addresses forges every packet.
- The flood's shapes are now part of the forger's templates. Before, each shaped packet was parsed and written again.
- Every reply's addresses, sizes, checksums and acknowledgement number are checked, and one cookie in 1,024. The check once loaded a `Flow` from the stack with a vector
  instruction, and that failed store forwarding was an eighth of it.
- Taking the replies' lines for writing, so that the next send finds them, gained nothing. Nor did prefetch distances from 6 to 24.

## The XDP filter

With the tags, one run of `bench/run veth` on the EPYC gave `offload_vs_reflector` 0.49 (0.47 to 0.57) and `offload_vs_synproxy` 11.9 (11.2 to 15.2), against goals of 0.6 and 15.
[Removing its parts one by one](xdp-offload.md#third-pass-bounds) found nothing to gain.
