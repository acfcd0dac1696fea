# The DPDK filter's cache misses

## Problem

The [main job](one-filter.md) at 100 M SYN/s gives each of twelve workers 8.3 M/s, with rings long enough to outlast a vCPU's stall. After the
[first attempt](dpdk-speed.md) a worker answered 9.2 M on the idle Xeon with rings of 2,048, and 13% less with rings of 8,192.

**A worker is now 20% faster with rings of 8,192, and 11 to 14% with 2,048. 15 M on one core, 148.8 M on twelve and 0.8 of the reflector are still missed.** The main job's other gain is
[work stealing](dpdk-work-stealing.md). Every figure is over zero-copy memif with DPDK 22.11, one frame for each SYN and 10% IPv6. None is from a card.

`bench/run dpdk` on the idle Xeon, with rings of 2,048, one run each. The second is before memif's mbufs were packed.

| | One worker, M SYN/s | Twelve | Of the reflector | Without loss, M/s | At five times its capacity |
|---|---|---|---|---|---|
| 87755aca | 9.2 | 104 | 0.59 | 3.1 | 0.89 |
| 88deaa70 | 11.4 | 127 | 0.62 | 5.7 | 0.91 |
| 0470e0a7 | 12.3 | 119 | 0.69 | 4.8 | 1.02 |

In the last, `scaling_efficiency` was 0.80, below its goal of 0.85; the others had 0.94 and 0.92.

## Method

Up to twelve daemons run on one vCPU of the Xeon, and their generators flood them in random order for 20 to 60 ms each. A gain is the trimmed geometric
mean of the ratios of 41 to 101 such rounds; its standard error is 1 to 2%. `perf` samples all of them during the same rounds. Rings have 8,192 descriptors
unless stated. The guest's other 28 vCPUs were compiling and testing, so one binary's rate varied from 6 to 12 M between rounds.

Small programs measured the vCPU first:

| Property | Result |
|---|---|
| Clock | 2.5 GHz, not the 2.95 that the first attempt assumed |
| `nop`s in a cycle | 2.6 to 3.8 of the core's 6, so its other thread is usually busy |
| Cycles for each store that hits L1 | 1.2 to 1.4 |
| A dependent load among 8,192 lines: adjacent; each in its own small page; the same in transparent huge pages | 7; 41; 8 ns |

## What each change gained

| Change | Gain | Would a card get it? |
|---|---|---|
| **Prefetching the mbufs.** A ring returns them one lap after the driver took them from the mempool's cache, so a log of that cache predicts them. With 8,192 they have left L2 by then: two instructions of the driver had 14% of the samples. | 10% | Probably: the prediction uses no driver's internals |
| Transparent huge pages for a virtual device | 2%, and the generator 12% | It has real ones |
| Sorting four frames at a time with SSE, and moving only those that are not IPv4 | 2 to 3 ns of 129 | Yes |
| The prefetches read the packets' views, and not a list of their own | About 1 ns | Yes |
| **The lanes write an IPv4 reply over its SYN,** while that is in L1. The first pass swaps the MAC addresses. | 4.6%; 7% with AVX2 | Yes |
| memif's mbufs are packed apart from their buffers. Its transmit loop prefetches `*bufs + 4`, which is 512 bytes into the mbuf and not the fifth mbuf: one cold line for each frame. | 3 to 5% | No |
| Four batches of SYNs, not two, between polls of a trickle of segments | 2 to 3% under overload | Yes |

The gains add up to more than the 20% of the first against the last binary, which ran on a quieter guest. With AVX2 the Xeon answers 0.84 of its rate with AVX-512. The EPYC was not measured again.
The reflector has the same port, mempool and prefetches, and so gets the first two, the fourth and the sixth.

A reply overwrites its SYN only if nothing can take it back. The lanes keep a SYN that may be known or may be a probe. Standby, a cap on replies and the limits on
sources turn the overwriting off. An IPv6 reply is still copied, since its padding would touch a third line.

DPDK rounds `--base-virtaddr` to 16 MiB and then maps two arrays before its memory, so that option cannot align it. The filter instead raises `-m` until the arrays' sizes add
up to a multiple of 2 MiB, and never touches the excess. A test checks the address.

## What failed

| Trial | Ratio | Patch in [dpdk-speed-trials](dpdk-speed-trials), and its base |
|---|---|---|
| A stack mempool, for reuse in LIFO order. The cache already does that. | 0.99 | memory-and-prefetches, 006ce678 |
| The same for two workers on a pool of six times the size. Only 3% of the mbufs pass through its ring. | 0.91 and 1.01 | The same, on the final code |
| mbufs and data aligned to pairs of lines; also one prefetch for each pair of data; for each mbuf | 1.00; 0.91; 0.98 | The same |
| Buffers of 384 bytes, as a bound for chained mbufs | 1.00 | The same |
| Batches of 128; of 64 | 0.99; 0.86. A batch costs about 2 µs. | The same |
| `prefetcht1` for the data | 1.01 and 0.95 | The same |
| Fewer or more prefetches in the worker's own passes | 1.01; 1.00 | The same |
| Copying a reply with AVX2 or AVX-512, in half the instructions | 13.5 and 12.8 ns against 14.0 | reply-pass, e5c90ebb |
| Filtering and copying 64 frames at a time; also prefetching their mbufs to L1 | 0.99; 0.94 | The same |
| Freeing the transmitted mbufs just before the refill takes them | 0.98 | transmit-and-bounds, 01e09483 |
| Transmitting 128 frames at a time | 0.99 | The same |
| No lookup of known SYNs, as a bound | 1.09 | The same |
| Prefetching their tags before the cookie's hash, and reading them after it | 1.00 | tag-prefetch, 01e09483 |

Skipping that lookup while the table is empty would gain only in the benchmark. 30,000 completions/s fill the table in 17 s, so it was not built.

**Wrong guesses.** That TLB misses were the cost of long rings: huge pages alone gained nothing, because the mbufs' cache misses took their place. That the reply's copy was
bound by its instructions: each of its four L1 misses costs about 3 ns, whatever the code around it. Prefetching such a line does not help, and only avoiding it does. The
likely cause is the core's 16 fill buffers, which the other thread and the transfers from the generator's core keep busy. The guest has no counters to confirm that.

## Roofline

For each frame. Instructions and misses are counted from the code, roughly. The floor gives the worker half of a core: 3 instructions or one 512-bit operation in a cycle.
The measured cycles are of one profile with rings of 4,096, in which the worker answered 11.4 M/s and the reflector 16.2 M.

| Part | Instructions | L1 misses | Floor, cycles | Measured | The reflector |
|---|---|---|---|---|---|
| `net_memif`: receive 49, allocate 20, refill 23, transmit 65, free 60 | 217 | 7 | 72 | 100 | 99 |
| Lanes, with the known SYNs and the prefetches that they issue | 75, of which 56 are vector operations | 7 | 56 | 63 | |
| Views, sorting and sizes | 45 | 4 | 15 | 35 | 45 |
| For each batch: counters, clocks, polls and the mbufs' log | | | 8 | 16 | 6 |
| **Sum** | **337** | **18** | **151, or 16.6 M/s** | **214** | **150** |

So a worker is at 1.4 times its floor. On the busiest guest it took 305 cycles, spread alike. 15 M/s is 167 cycles, which would need a core of its own or almost no misses.
The driver is 47% of the time, and its per-frame work does not depend on burst sizes, reference counts or offloads: it frees one mbuf at a time, with a call to
`__tls_get_addr()` for each. 0.8 of the reflector is 188 cycles: the driver as it is, and everything else within 9 cycles of its floor.
