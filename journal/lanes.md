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

## Left

- The gather that looks up the profile is 5% of the time. A chain of comparisons was estimated to save half of that.
- SYNs behind IPv4 options or IPv6 extension headers take the general parser, at about 100 ns.
- Final `bench/run core` on the idle guest, 21 rounds: `vs_scalar_siphash` 1.05 (0.72 to 1.58), 1.24 in cache, and
  `hostile_vs_ordinary` 0.44 (0.36 to 0.53). Both goals are missed. IPv4 alone runs at 95 M/s against 65 M/s for the mix, so the
  largest remaining cost is the minority family's second pass.
