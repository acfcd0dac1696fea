# Offload, and the veth benchmark

## Problem

Without zero-copy, AF_XDP copies each SYN and builds a socket buffer for each reply. In a profile of one saturated core,
the filter's own user-space code took about 4% and its XDP program 4%; the rest was the kernel, with no function above 8%.
Only answering inside the XDP program avoids that work.

## First result

`bench/run veth`: one frame per SYN, five option layouts, 10% IPv6, one core including softirq time, 14 generator cores.
Every reply's acknowledgement number and checksums are checked, and the cookie of one in 1024. AMD EPYC virtual machines.

| Million SYN/s | Idle machine, Linux 6.18: median (range) of 6 runs' medians | Busy machine, Linux 7.3: medians of 2 runs |
|---|---|---|
| nftables synproxy | 0.25 (0.25 to 0.28) | 0.19, 0.15 |
| AF_XDP, worker before the NAPI thread | 0.72 (0.68 to 0.89) | 0.47, 0.37 |
| AF_XDP, equal priority | 0.50 (0.48 to 0.66) | see below |
| XDP with the kernel's cookie helper | 3.45 (3.27 to 3.61) | 2.25, 2.54 |
| Offload | 3.65 (3.42 to 3.78) | 2.75, 2.91 |
| Reflector (the roofline) | 5.02 (4.59 to 5.91) | 3.49, 3.77 |

| Ratio | Goal | Idle | Busy |
|---|---|---|---|
| `user_space_vs_synproxy` | 1.5 | 3.05 (2.79 to 3.20); about 2.0 at equal priority | 2.29, 2.44 |
| `offload_vs_synproxy` | 14 | 14.1 (13.4 to 14.6) | 13.3, 14.3 |
| `offload_vs_kernel_helper` | 1.3 | 1.04 (1.02 to 1.06) | 1.04, 1.10 |

The second goal is met by the median only. The third is missed. On the idle machine a frame takes 199 ns with the
reflector, 290 ns with the helper and 274 ns with offload, so 1.3 would leave 24 ns for the whole program. It runs about
950 instructions per SYN, half of them SipHash, because BPF has no rotate instruction. The helper baseline hashes with
native code and verifies no checksum, address or option. Offload does all of that.

## What each change gained

Time of one `BPF_PROG_TEST_RUN` on mixed SYNs above the reflector's, and the rate on veth (median and range of 5, alternated),
both on the busy machine. The helper baseline took 102 to 122 ns in the same test.

| Version | ns above the reflector | Million SYN/s |
|---|---|---|
| The lane code as it was | 166 | 1.94 (1.42 to 2.22) |
| Whole-word accesses: clang had split each packed access into bytes | not timed alone | 2.22 (1.71 to 2.44) |
| An early load of the second cache line | 106 to 115 | 2.10 (1.61 to 2.74); within the noise |
| One code path per option size, as BPF turns each selection into a branch | 74 to 79 | 2.77 (2.36 to 3.05) |
| Forcing the hash before the layout branch; swapping the operands of the MSS clamp | no gain; both reverted | |

The whole-word accesses speed up the helper baseline too, since it uses the same headers. In a profile of the final
version, 38% of the core waits for the frame's cache lines from the generator's core.

Rare layouts go to the workers. A general option parser in BPF needs a callback for each of up to 40 bytes, and was
estimated to cost more than the copy to AF_XDP; it was not built.

## Second pass: a shorter program

All versions were attached in turn to the benchmark's link, in random order, for 8 ms each and about 110 times, and each
was loaded four times. Linux 7.3 on a shared host. The reflector took 292 ns per frame, and the helper 156 ns more.
Instructions are those executed for the benchmark's mix of SYNs.

| Version | Instructions | ns above the reflector: median (range) of the loads |
|---|---|---|
| Before | 951 | 140 (128 to 148) |
| After | 801 | 114 (109 to 120) |
| After, without the 64-bit sums and the checksum fold by multiplication | 886 | 121 (114 to 132) |
| After, without the IPv4-only service set and the unrolled search | 871 | 128 (125 to 131) |
| After, without `keep_on_stack` and `discard_loaded_values` | 942 | 134 (133 to 136) |
| After, without the early load of the second cache line | 797 | 190 (183 to 197) |
| Not kept: the SipHash round in inline assembly | 738 | 118 (108 to 138) |
| Not kept: `-mllvm -pre-RA-sched=source` | 772 | 120 (115 to 176) |

- Clang's BPF register allocator keeps long-lived pointers in registers and spills the hash state, hence the explicit
  stack placement. A branch-free MSS clamp and `-O3` gained nothing. `-mcpu=v4` was not timed: Linux 6.1 lacks it.
- The early load matters more than any arithmetic, which the first pass could not resolve. As the program's first load it
  lost its effect in about 4 of 10 loads of the same object, at a cost of 45 ns. After the queue lookup it did so in 1 of
  about 70. The cause was not found; a hardware prefetcher indexed by instruction address would fit.
- **1.3 is out of reach on this machine.** A reflector that only adds the IPv4 SipHash, and parses, verifies and builds
  nothing, reached 1.19 to 1.30 times the helper in four runs. Precomputing the key's first steps would save about 25 of
  800 instructions, less than the assembly version, and was not built.
- One handler per address family took an IPv4 session packet from 460 to 220 instructions: from 96 to 83 ns above the
  reflector for forged RSTs, and from 222 to 213 ns for forged ACKs. The difference between the two is the validation
  of a million ACKs per second under three keys, which only feeds a counter. Skipping it under load would remove that.

On an idle guest with Linux 6.18, the filters of 3eb3600 and 604ae93 ran alternately in the same benchmark, three times
each. The ratios rose, but their ranges overlap, and the drift of the rates was larger than any gain:

| | Before | After |
|---|---|---|
| `offload_vs_kernel_helper` | 1.02 (0.99 to 1.03) | 1.06 (1.00 to 1.06) |
| `offload_vs_synproxy` | 14.2 (14.1 to 15.6) | 15.8 (15.2 to 16.3) |
| `user_space_vs_synproxy` | 2.74 (2.62 to 2.88) | 2.94 (2.88 to 3.58) |
| Million SYN/s: offload; the unchanged helper in the same runs | 3.48 (2.74 to 3.51); 3.44 | 3.06 (2.79 to 3.09); 2.86 |

AF_XDP in copy mode did not get measurably faster. The process and the XDP program are 7% of its profile, and the rest is
the kernel's allocation, copying and freeing. Frames 2176 bytes apart instead of 2048, to use more cache sets, seemed to
gain 5 to 15% in 7 rounds and gained nothing in 13, so they were not kept.

## Third pass: bounds

The goal was 0.6 of the reflector, against the benchmark's 0.49. Each variant leaves one part out, so it bounds what tuning that part could gain; none is a usable filter. They were attached in random order to
the benchmark's saturated link, without shedding, for 0.4 s each in five rounds, on 32 EPYC vCPUs. The figure is the time for each frame that the core read, not for each reply that arrived.

| Variant | ns: median (range) |
|---|---|
| Reflector | 185 (170 to 193) |
| The program | 295 (269 to 322) |
| Without the lookup of known SYNs | 300 (263 to 367) |
| With an eighth of its tags | 296 (265 to 389) |
| Without sampling | 304 (278 to 362) |
| Without the lookup, sampling and the load estimator | 269 (249 to 377) |
| Without SipHash | 270 (237 to 323) |
| Without the early load of the second cache line | 318 (312 to 422) |

The ranges overlap, so no gain is shown, and the program is unchanged. All that was added since the second pass costs about 26 ns, and the cookie's hash as much.

**Wrong guess:** that the tags' cache miss was what remained. By these medians the unshed program reads 0.63 of the reflector's frames. The benchmark instead counts the replies that arrive, with shedding on, at the best of
four loads up to the unshed rate. Shedding alone is [known](xdp-overload.md#a-signal-inside-the-program) to cost 9% there. So the next step is the difference between the two methods, which was not measured in one run: the controller's
trials below its capacity, and losses on the return path.

## Why it was off by default

The program cannot see how full the driver's ring is, so past its capacity the driver dropped sessions and BFD along with SYNs.
It became the default once it answered [every SYN](xdp-every-syn.md) and [shed by itself](xdp-overload.md).

## What went wrong in the benchmark

- Eight generator cores delivered 0.9 M frames/s. Each frame took the lock of the responder's ring by itself. Polling the
  relay every 100 us batches them; 15 us gained nothing, and 30 us left the ring empty at times.
- AF_XDP at equal priority measured 0.04 M/s on the busy machine, which looked like receive livelock. The filter shared
  a scheduler autogroup with the 14 generator threads, and got 14% of its core. It now has its own session. The busy machine was
  not measured again.
- At equal priority the NAPI thread still spends half of the core on frames that are then dropped, while the other
  responders' excess is dropped on the generator's cores. The ratio therefore uses the variant in which the worker comes
  first. The filter does not set that priority itself, so the benchmark prints both.
- One checker core lost 10 to 27% of the replies at its ring, and more for the faster responders. A distributor that reads
  no reply now feeds three checkers, and the median loss for offload is 1%. The distributor still limits the reflector,
  whose rate is therefore a lower bound.
- Rates drift by a third within seconds, so rounds are 0.3 s long and a ratio is the median over the rounds.
