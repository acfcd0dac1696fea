# Answering SYNs on vector lanes

## Problem

The scalar responder took 100 ns per SYN, against 18 ns for a bare scalar SipHash. A prototype had shown that moving only
the hash to lanes saves a sixth, because parsing, checksums and mispredicted branches cost more. The goals were 1.5 times
the bare hash's rate, and half of that rate for the option layouts that cost most.

Figures are ns per SYN in memory: 65,536 SYNs, five client stacks, 10% IPv6 unless stated, batches of 256, g++ 12, one
Zen 5 vCPU with AVX-512. The host is shared and the same binary varies by a factor of 2 between cores and minutes, so
compare only figures in the same row.

## Roofline

SipHash-2-4 of 16 bytes is 10 rounds of 14 operations. On four interleaved vectors of 8 lanes that is 18 instructions
per SYN, measured at 1.5 to 1.9 ns. Two 16 x 16 transpositions, three checksums, the checks and the reply add at least
32 instructions per SYN. At the hash's instruction rate the floor is about 5 ns for IPv4 in cache.

## Steps

| Change | Before | After | Kept |
|---|---|---|---|
| Every stage on lanes, with an index list for each address family (9ca7518) | 100 | 19.6 | replaced |
| No index lists: the majority family runs in place and the minority is gathered (7d412c8) | 19.6; IPv4 alone 18.6 | 17.7; 13.0 | yes |
| Lanes report bad options, bad checksums and a small MSS, and sum payloads (same commit) | 114 (bad options), 143 (small MSS), 103 (payload) | 25, 25, 23 | yes |
| Prefetch the next chunk (dccd2b9) | 28.3 | 23.6 | yes |
| Common layouts first, whole-row transposition, no zeroing of the chunk (22f7497; not measured apart) | 18.0 | 14.0 | yes |
| `-mtune-ctrl=^inter_unit_moves_to_vec`: constants from memory, not rebuilt from general registers | 14.0 | 13.3 | yes |
| Kernels return an index list, not a bitmap that was walked three times | 24.7 | 22.5 | yes |
| Half of the prefetches moved to the reply stage | 18.5 to 19.2 | 18.7 to 20.6 | no |
| clang 19 for the kernels | 13.3 | 12.8 | no: within the noise |

On an idle AVX2-only EPYC, three alternated runs of 7d412c8 and 22f7497 gave `vs_scalar_siphash` 0.52 (0.52 to 0.52) and
0.75 (0.74 to 0.75). The price was `hostile_vs_ordinary`, from 0.80 to 0.54: hostile layouts kept their rate of 26 M/s.

## Hostile layouts

The prototype sent unknown layouts to the scalar parser, and ran at a quarter of its speed when the sender chose them.
Here they go to `OptionScanner`, a branch-free state machine that advances one byte position per step with one packet in
each byte lane, 64 packets at a time. Its cost depends only on the longest option list in the chunk.

## Wrong guesses

- I expected 6 ns from counting vector operations, and got 19.6. The partition loop alone, 8 instructions per packet, took
  23% of the time: its store address depends on a load that misses the cache.
- I expected the scanner to be cheap enough to need no table of common layouts. It was 14 to 17% of the time on ordinary
  traffic, and the short IPv6 chunk paid for a whole scan.
- Loading 128-bit pieces straight into place looked cheaper than a full transposition, 32 shuffles against 64. It needs
  each of 16 packet pointers four times, and they spill.
- The benchmark's 5 MB of packets do not stay in the shared L3 cache when the host is busy: 19 ns against 12.6 ns for a
  working set that fits L2. The baseline reads 1 MB. A filter's packets have just been copied by the kernel and are in cache,
  but the benchmark keeps the larger set.

## Second pass

The steps above left `vs_scalar_siphash` at 1.05 and `hostile_vs_ordinary` at 0.44. Old and new binaries were alternated 12
times on two vCPUs. Each figure is the fastest sample, then the median, in ns per SYN; the bare hash took 12, then 14. The
fastest sample stands for an idle sibling thread. With a busy one the lanes slow by a third and the hash by a sixth.

| Change | Workload | Before | After | Kept |
|---|---|---|---|---|
| Prefetch at a fixed distance, packets and their views, into the next batch | mix | 12.8; 20.4 | 9.9; 14.8 | yes |
| Kernels return only outcomes, and SSE2 comparisons find the exceptions | mix | 9.9; 14.8 | 9.6; 13.7 | yes |
| Profile table by nine permutations, not a gather | mix | 10.0; 14.6 | 9.8; 13.9 | yes |
| Checksum folded by one rotation | mix | 9.8; 13.9 | 9.5; 13.5 | yes |
| Batches of 512, not 256 | mix | 9.5; 13.5 | 9.2; 13.0 | yes |
| Batches of 1,024 | mix | 9.2; 13.0 | 8.7; 13.6 | no: within the noise, and 128 KiB of replies |
| Packets loaded in halves, which replaces 16 shuffles with insertions | mix | 8.9; 10.6 | 8.3; 9.3 | yes |
| Replies stored in halves | mix | 8.3; 9.3 | 8.7; 9.6 | no |
| Prefetch distance of 192 packets, not 96; 320 was slower | hostile | 12.7; 23.3 | 12.8; 20.2 | yes |
| Prefetches in ten steps per chunk, not four bursts | hostile | 13.4; 33.4 | 13.0; 22.5 | yes |
| Prefetch into L2 only | mix | 8.1; 10.8 | 8.5; 12.1 | no |
| Packet pointers reloaded for long options, not spilled | mix | 8.7; 11.4 | 8.4; 10.3 | yes |
| SipHash's longer loops not unrolled, over 8 code alignments | mix in cache | 8.0; 9.8 | 7.6; 9.4 | yes |
| `-fschedule-insns`; `-mtune=znver3`; a reply stride of 192 | mix | 9.6; 13.7 | 9.4; 14.4, 9.7; 12.9, 9.4; 13.5 | no |

Wrong guesses: I had blamed the minority family's second pass, which costs 2 ns. The largest cost was cache misses on the
array of packet views, which nothing prefetched; `perf annotate` showed a stall on every fourth pointer load. And without any
prefetch the lanes take 25 ns, so the hardware prefetcher does not help at all.

Together, on the idle Zen 5 guest, two runs: `vs_scalar_siphash` 1.25 and 1.38, and `hostile_vs_ordinary` 0.49 and 0.56. On
an idle AVX2-only EPYC, three alternated runs of 3eb3600 and 2e2ef81 showed little, as its larger cache share had hidden the
misses (inferred) and two of the changes are for AVX-512:

| AVX2 | Before | After |
|---|---|---|
| `vs_scalar_siphash` | 0.73, 0.74, 0.73 | 0.78, 0.75, 0.75 |
| `hostile_vs_ordinary` | 0.55, 0.65, 0.54 | 0.61, 0.61, 0.58 |
| Million SYN/s, the mix | 44, 38, 48 | 38, 47, 36 |
| Million SYN/s, IPv6 alone | 39, 42, 41 | 47, 47, 46 |
| `single_vs_echo` | 0.61, 0.62, 0.61 | 0.68, 0.68, 0.66 |
| `bundled_vs_echo` | 0.34, 0.42, 0.29 | 0.43, 0.44, 0.39 |

The unrolled hash was found through a binary that ran 30% slower than its twin, whose code lay 16 bytes lower. With loops, none
of 12 alignments was slow.

## Segments

Timing forged ACKs showed the filter's worst gap: each took the general parser and three scalar hashes, so an ACK flood cost
seven times as much as a SYN flood. Validating inside the SYN pipeline would hash a whole chunk for one segment, which loses when
segments are 3% of the packets (estimated). Candidates are therefore gathered for a kernel of their own, which only looks for
the 27 zeros; scalar code decodes the rare matches.

| Million packets/s, medians of 21 rounds on a busy host, two runs | Before | After |
|---|---|---|
| Forged ACKs, three live slots | 11.6, 11.4 | 40.9, 42.0 |
| 1,400-byte segments in cache, with the payload also summed on vectors | 3.9, 3.9 | 13.5, 13.3 |

## Left

- The minority family costs 1.8 ns per packet of the mix. Partitioning first was estimated to cost as much.
- SYNs behind IPv4 options or IPv6 extension headers take the general parser, at about 100 ns. Loading their TCP headers
  into lanes would need more readable bytes after every packet.
- AVX2 spends 5% in its gather and, having no rotation, a third in the hash.

## IP options, service ranges and cookie revision 2

A SYN with IP options or extension headers took the scalar code, at 108 ns. Lanes read fixed offsets, and a second set of
kernels for each header length would not fit the instruction cache. Such a packet is now copied without them, and the IP checksum
absorbs what was removed, so that lanes still verify it: 47 ns with random lengths (`with_ip_options` in `bench/run core`). A first
version, with the general IP parser and variable-length copies, took 67 ns.

Three features together had made ordinary SYNs 14 to 27% slower, and none showed alone on a busy host. Separate processes
were too noisy to compare, so the builds were loaded as shared libraries into one process and alternated every 150 us.

| Change | Cost at first | Fix |
|---|---|---|
| Cookie revision 2 without a branch | 4 to 6% | One branch for each vector, taken only if it has a rare scale: 1 to 2%. Lanes of the other address family first took it by accident. |
| A service lookup for each vector | 4 to 19% | Compare with the previous service, and call the lookup last, when no vector register is live. |
| Storing each packet's flags and service, and more flag checks | 3 to 6% | Counts of the gather in registers. |

What remains is 6 to 9% with AVX-512, about 0.7 ns, and nothing with AVX2. On an idle guest with AVX2, `vs_scalar_siphash` was 0.76, 0.76
and 0.59 before the three, and 0.80, 0.79 and 0.57 after. Scalar code is 7% slower.
