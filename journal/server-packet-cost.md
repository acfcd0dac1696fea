# What a packet costs a server

Without XDP, a core answered 1.36 times the SYNs of Linux's cookies; the previous release had 1.68, and the goal is 2. I expected the
new checks and hooks to explain that. They did in part. The rest was the server's own shedding.

## The roofline

On virtual EPYC cores, Linux spends about 4 µs on a SYN. After the changes below, the BPF programs are a quarter of an answered SYN in a
profile. The rest is the socket buffer, GRO and the transmit path, so a program of no cost would reach about 3.3 times Linux. Without shedding, this one reaches 2.5.
A forged ACK in XDP is half cache misses: the history (23%), the function that reads the tuple bitmap (14%) and the socket table (11%).

A flood of 250,000 SYN/s takes at least one of Linux's three cores. Where it takes only that, a free defence would gain a factor of 1.5 in connections, and the goal is 2.

Without a flood, on a host with NAT, the programs and their lookups are about 3% of a connection's CPU time, and the process takes 1% of a core.

## Each change alone

The machine was busy, so the variants ran at the same time, in separate namespaces, with their receive threads on one CPU and about 50,000 packets/s each.
That gives all the same noise and colder caches than a saturated core has. The figures are the receive thread's nanoseconds per packet, as medians of three.

| Change | Packet | Before | After |
|---|---|---|---|
| tc skips the socket lookup, by XDP's listener sample and tuple bitmap | SYN | 4,776 | 3,879 |
| Inline checksums, and one clock reading per tick | SYN | 3,879 | 3,627 |
| No helper call for a reuseport group's cached scan; the clock as above | RST | 3,124 | 2,854 |
| The table of pending flows is skipped while it is empty | RST | 2,849 | 2,798, within the noise |
| No abort mark for a flood's RSTs on unused tuples | RST | 2,798 | 2,614 |

Linux took 7,059 for a SYN and 2,868 for an RST. Two changes were not measured alone: a completion's followers skip their lookups, and the self-test's hooks
read no foreign packet. The bitmap is now marked only during a heavy flood. My first version forgot to request it for ACK floods, which halved XDP's rate for those.

From the fifth second of an ACK flood, the process spent 20% of a core on searches. Postponing those for first transmissions changed nothing, because
held ACKs come back as repeats. With bare ACKs postponed too, it spends 2 to 6%. The benchmark's ratio shows no gain from that.

## Shedding in vain

A core that is never idle, as with a busy game loop or the benchmark's polling thread, took every loss above 1.5% for overload. Losses in pauses do not respond to
shedding, so the limit kept falling. Ratios to Linux, in six alternated rounds each:

| | tc | XDP |
|---|---|---|
| Before all changes (three rounds, 4 to 12% of the CPU time stolen) | 1.22 (1.07 to 1.40) | 8.29 (6.62 to 10.40) |
| The changes above, old controller | 2.19 (1.69 to 2.55) | 10.02 (6.21 to 10.65) |
| The same, shedding disabled | 2.51 (2.31 to 2.61) | 13.3 (10.8 to 16.7) |
| New controller (7 to 17% stolen) | 2.48 (1.33 to 2.63) | 8.24 (4.63 to 10.10) |

The new controller tolerates a loss of up to 10% that a lower limit has not reduced. Only its model shows that it helps: no quiet run compares the two.
The pacing credit grew from 0.1 to 1 ms, which raised the answers of a time-sliced receive thread by a factor of 1.9; its cost to a small ring was not measured.

Stalls that lost more than 10% still caused shedding. On a busy machine, XDP answered 62 to 68% of 150,000 SYN/s, and over 90% with shedding disabled.
One benchmark lost 5 to 25% of its CPU time, and two of its figures ran at once. There, XDP reached only 0.40 and 0.41 of Linux with random TCP options,
and 0.65 and 5.71 with a payload; two more runs were invalid. Shedding is the likely cause, but its counter was not recorded.

The controller now tolerates a loss up to the CPU's stolen share. **Only its unit test shows that effect.** On a quiet host, whose vCPUs waited
about 1 s in each run, three runs each without and with the change gave:

| XDP on one core | Without | With |
|---|---|---|
| Million SYN/s with random TCP options | 1.62, 0.70, 2.00 | 1.60, 1.71, 1.97 |
| Answered, of 500 connections/s under 1.5 M SYN/s | 100% in each | 100% in each |

In those six runs, tc answered 44 to 68% of the connections, and Linux 15 to 33%. In [later runs](benchmark-goals.md#one-server) with the change, which
lost 22 to 39% of their CPU time, no valid measurement of a SYN shape was below Linux, but XDP reached only 1.23 to 2.15 with IP options.
The controller still has no direct signal that the receive queue stays full.

## Not done

- Dropping an ACK or RST by the bitmap alone would save the lookup, but the bitmap can miss a socket.
- A SYN that is left to Linux, such as one with a tiny MSS, still costs Linux's time plus a lookup.
- The generator's IPv6 options have more padding than Linux accepts, so that tenth of the flood with IP options appears to be answered by no variant.

## What the correctness fixes cost

`bench/run server --rounds 2 --seconds 1`, three runs each of a031130 and 6130e4c, alternately, on an idle 32-vCPU EPYC guest: veth, one frame per
packet. Each figure is the median and range of the runs' ratios to stock Linux. The fixes were measured only together, and every pair of ranges overlaps.

| Ratio | a031130 | With the fixes |
|---|---|---|
| Connections/s | 0.95 (0.91 to 1.00) | 0.88 (0.85 to 0.94) |
| CPU per packet of an upload | 1.01 (0.87 to 1.17) | 1.15 (1.00 to 1.24) |
| With NAT: CPU per cookie connection | 1.16 (1.13 to 1.22) | 1.20 (1.18 to 1.20) |
| SYN/s on one core | 1.88 (1.67 to 2.50) | 2.32 (2.13 to 2.66) |
| The same with `--xdp` | 9.40 (8.40 to 10.72) | 9.42 (8.09 to 12.92) |
| Forged ACK/s | 1.88 (1.72 to 2.06) | 1.75 (1.52 to 1.77) |
| The same with `--xdp` | 3.21 (2.57 to 3.49) | 2.85 (2.82 to 3.04) |

The same command for e525b84, which adds the restoration of discarded handshakes and the later netfilter fixes. The third run of each commit was invalid,
because the generator was the limit, so each cell has the other two. Stock Linux's own rate varied twofold, so these runs resolve no cost.

| Ratio | a031130 | e525b84 |
|---|---|---|
| Connections/s | 0.94, 1.10 | 1.01, 0.78 |
| CPU per packet of an upload | 1.07, 1.09 | 1.00, 1.20 |
| With NAT: CPU per connection | 1.03, 1.03 | 1.09, 0.98 |
| With NAT: CPU per cookie connection | 1.16, 1.12 | 1.29, 1.07 |
| SYN/s on one core | 1.96, 1.92 | 2.45, 2.86 |
| The same with `--xdp` | 11.70, 6.57 | 3.90, 7.42 |
| Forged ACK/s | 1.61, 1.22 | 2.21, 1.02 |
| The same with `--xdp` | 3.39, 1.45 | 3.29, 1.46 |

The same command for 0003599, which adds the set of late keys' resets and the checks at closed ports, gave no figure: all three runs of it and of a031130
were cut off by a limit of 240 s that I had set too low.

So c5804c8, with the same packet paths, was measured with `--figure` for only these rows, which takes 90 s a run. The second run of a031130 was invalid,
because the generator was the limit. The cells list every valid run.

| Ratio | a031130 | c5804c8 |
|---|---|---|
| Connections/s | 1.00, 1.03 | 0.96, 0.89, 0.98 |
| CPU per packet of an upload | 1.02, 1.14 | 1.11, 1.00, 1.01 |
| With NAT: CPU per cookie connection | 1.19, 1.25 | 1.26, 1.21, 1.20 |
| SYN/s on one core | 1.99, 2.50 | 1.97, 1.65, 1.98 |
| The same with `--xdp` | 9.45, 9.95 | 9.28, 9.93, 4.61 |
| Forged ACK/s | 2.14, 2.03 | 1.80, 1.92, 1.47 |
| The same with `--xdp` | 2.85, 3.15 | 3.47, 3.90, 3.85 |

Every run with the fixes is slower than every run without them in connections/s (by about 5%) and, without `--xdp`, in SYN/s and forged ACK/s (by about 13%).
The one 4.61 is unexplained.

8b9fd0c adds the lock of a flow, the checksum of an RST and the mark for a claimed tuple. Its second run ended with an error, which my filter of the output
discarded, so its cause is unknown.

| Ratio | a031130 | 8b9fd0c |
|---|---|---|
| Connections/s | 0.98, 0.91, 0.90 | 0.70, 0.90 |
| CPU per packet of an upload | 1.11, 1.30, 1.22 | 1.15, 1.13 |
| With NAT: CPU per cookie connection | 1.17, 1.17, 1.21 | 1.34, 1.31 |
| SYN/s on one core | 1.96, 2.94, 2.73 | 2.63, 2.37 |
| The same with `--xdp` | 8.89, 8.98, 13.92 | 9.40, 9.54 |
| Forged ACK/s | 2.03, 1.75, 2.24 | 1.72, 1.71 |
| The same with `--xdp` | 3.32, 2.89, 3.77 | 2.78, 2.01 |
| Forged RST/s | 1.38, 1.49, 0.97 | 0.87, 0.96 |

A cookie connection behind NAT now costs about 13% more CPU than in a031130, and a core takes about a third fewer forged RSTs. The manual's rows marked ‡
combine the five runs of c5804c8 and 8b9fd0c, except for those two.
