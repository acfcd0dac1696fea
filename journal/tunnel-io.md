# Tunnel I/O

## Problem

Over loopback, a send and its receive cost about 5 us whatever they hold, and a SYN costs about 15 ns to answer. The
tunnel's speed is therefore the number of packets per send. One `UDP_SEGMENT` send holds up to 128 datagrams, but all of
one size, and real traffic mixes 44-byte SYNs with 1500-byte segments.

## Mixed sizes

| Option | Cost, estimated | Decision |
|---|---|---|
| End the send at each change of size | SYNs have five sizes, so nearly one send per packet | no |
| Pad everything to the largest packet | one 1500-byte segment cuts a send from 128 datagrams to 43, and copies 15 times the bytes | no |
| Two queues, up to 96 bytes and larger | two sends per flush; a flow's small packet could overtake its large one | chosen |

A 4096-bit map of address hashes restores the order: a small packet whose bit is set joins the large queue. If the
padding is under 8 KiB, a flush merges the two queues into one send. Only the chosen option was built.

## What each change gained

`perf` samples of the worker in `bench-tunnel`, 24 packets per datagram, Zen 5, while other programs ran.

| Change | Before | After |
|---|---|---|
| Packing: 64-byte zero stores and a cursor in registers, in place of a 96-byte `memset` per packet | 11 ns | 3 ns |
| Splitting: whole messages in a plain loop, in place of a resumable, branch-free cursor | 5.4 ns | 4.8 ns |

Wrong guess: that splitting was bound by the latency of its chain of length loads. It took as long with one packet per
datagram, where there is no chain, so the instruction count was the limit. In isolation it takes 2.5 ns. A conditional
move in place of the branch on the IP version (2.6 ns) and prefetching 256 or 1024 bytes ahead (2.5 and 2.6 ns) gained nothing.

Later trials, in ns per packet on 256 KiB that had just been copied, fastest and median of 60 rounds:

| Splitter | 1 per datagram | 24 per datagram | Kept |
|---|---|---|---|
| Plain loop | 3.7; 4.1 | 2.8; 3.3 | for bundles |
| A loop for datagrams with one packet, without a branch on the IP version | 2.2; 2.7 | | yes |
| Conditional moves | 3.8; 4.1 | 3.5; 4.3 | no |
| One-byte lengths, which shorten the dependency chain | 4.4; 4.9 | 2.6; 3.5 | no |
| Four datagrams in lockstep | 7.7; 8.3 | 2.4; 2.8 | no: 1% of the worker's time, for a second copy of the views |

Packing with 32-byte stores gained nothing, since it waits for the send buffer's cache lines.

## Distance from the echo

`bench/run tunnel`, one core, 10% IPv6, medians of 9 alternated rounds, in M packets/s.

| Machine and version | 1 per datagram, 128 per send | Echo | Ratio | 24 per datagram, 44 per send | Echo | Ratio |
|---|---|---|---|---|---|---|
| Zen 5, AVX-512, shared; before the changes above | 9.4 | 14.3 | 0.66 | 15.6 | 67.2 | 0.24 |
| EPYC with AVX2, idle host; after them | 12.0 | 21.8 | 0.55 | 24.7 | 87.7 | 0.29 |
| EPYC with AVX2, busy host | 7.7 | 10.4 | 0.68 | 14.0 | 35.0 | 0.41 |
| The same, second run | 9.2 | 14.1 | 0.61 | 18.9 | 48.4 | 0.40 |

Without segmentation the ratios are 0.96 and 0.88, at 0.19 and 4.0 M packets/s. Later figures are in [lanes.md](lanes.md).

The goals of 0.9 and 0.65 are missed. On the idle host the echo takes 46 ns and 11 ns per packet, which leaves 5 ns and
6 ns for everything else. Splitting and packing take about 6 ns, and the AVX2 responder 20 ns. A busy host slows the
echo's copies most, so it raises the ratios although the filter is slower.

Not tried: writing replies from the lanes straight into the send buffer, which would save the packing, and a 64-byte
datagram size for IPv4 replies, which would copy a third fewer bytes.

## Spreading peers over workers

`SO_REUSEPORT` hashes the UDP 4-tuple. Three peers then reach three different workers with probability 2/9. A classic
BPF program on the socket group selects by source port modulo the worker count instead, and the lab's router binds
consecutive ports.

## Memory

The first run of the 10^9 SYN test failed: the resident size rose from 17.9 MB to 19.1 MB. Nothing was allocated, but
the buffers' pages were mapped on first use, and deep receives are rare. The filter now maps them at start. The lab's
servers do not, because 600 of them would take 6.6 GB. The second run still grew, by 28 KiB. The heap of an idle filter
grows by single pages too, from status requests, so the test allows 64 KiB.

## Padding, order and overload in 0.4.0

Each socket asks for a 32 MiB receive buffer.
Datagrams that leave in one `UDP_SEGMENT` send are padded to one size. Passed packets between the same two IP
addresses keep their order; other packets may overtake each other.

A tunnel worker starts to shed when its queue delay stays above 2 ms, and issues no cookie while the kernel drops its datagrams
(`queue_overflows`). That can happen at twice its capacity. After 0.5 s of it, the kernel drops datagrams that hold only SYNs, at random and before the queue.
Sessions and replies then recover, but proven sources lose their advantage, so add workers or filters before then. [XDP](../docs/xdp.md#overload) has its own limits, and [DPDK](../docs/dpdk.md#overload) uses queues instead.
