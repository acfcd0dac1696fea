# The figures of release 0.1.0

This is that release's performance page, run by run. Its server handled every handshake in user space, and its filter had neither
standby nor proven sources. [The current page](../docs/performance.md) keeps what has been measured since.

Unless stated, the machine is a 32-vCPU AMD EPYC (Zen 5, AVX-512) KVM guest with Linux 7.3, on a host shared with other
guests. The same binary varies by a factor of up to 2 between cores. Traffic mixes five client stacks, new tuples and 10%
IPv6, and replies are checked. Ranges are in parentheses. **No physical NIC has been tested.**

On loopback a segmented send is never split, so a tunnel rate with many datagrams per send stands for a NIC that segments
and coalesces in hardware. It is not a one-frame-per-SYN rate.

## One filter core

| Transport | Packets per datagram; datagrams per send | Million packets/s | Roofline | Command |
|---|---|---|---|---|
| In memory, AVX-512 | | 75, 87 (46 to 116) | | `bench/run core` |
| In memory, AVX2 | | 36, 44 | | |
| In memory, scalar | | 9.3, 10.6 | | |
| In memory, IPv4 alone | | 101, 116 | | |
| In memory, IPv6 alone | | 61, 80 | | |
| In memory, forged ACKs validated against three slots | | 31, 36 | | |
| In cache, 1,400-byte segments, likewise | | 13.6, 15.3 | | |
| UDP tunnel | 24; 44 | 27.2, 26.6 (18.6 to 34.2) | 48.6, 46.7: a bare echo | `bench/run tunnel` |
| UDP tunnel | 1; 128 | 10.1, 10.4 (8.3 to 11.6) | 12.5, 12.8 | |
| UDP tunnel | 24; 1 | 3.4, 3.9 (2.7 to 4.4) | 3.6, 4.2 | |
| UDP tunnel | 1; 1 | 0.17, 0.16 (0.12 to 0.20) | 0.16 | |
| veth, XDP offload | one frame per SYN | 3.06 (2.79 to 3.09) | 4.38, a bare reflector | `bench/run veth` |
| veth, AF_XDP in copy mode | one frame per SYN | 0.35 (0.35 to 0.38); 0.61 if the worker has priority over the kernel's receive thread | | |
| veth, nftables synproxy | one frame per SYN | 0.19 (0.18 to 0.20) | | |

A pair of figures is the medians of two runs. SYNs with IPv4 options or IPv6 extension headers take the scalar code.
The veth rows include softirq time, and are three runs on an idle EPYC guest with Linux 6.18. Their rates drift by a third
between rounds, so a ratio is the median of the rounds' ratios.

| Ratio | Goal | Measured | Why it is missed |
|---|---|---|---|
| `vs_scalar_siphash` | 1.5 | 1.25, 1.38 (0.69 to 1.86) | The 4 MB of packets miss the cache; in cache it is 1.50 and 1.69. A busy sibling thread slows the lanes twice as much as the scalar hash. |
| `hostile_vs_ordinary` | 0.5 | 0.49, 0.56 (0.32 to 0.65) | At the goal, within the noise. |
| `single_vs_echo` | 0.9 | 0.86, 0.77 (0.62 to 1.23) | The goal leaves 9 ns per packet; answering, splitting and packing take 18. |
| `bundled_vs_echo` | 0.65 | 0.56, 0.55 (0.42 to 0.68) | The goal leaves 11 ns; they take 16. |
| `user_space_vs_synproxy` | 1.5 | 2.94 (2.88 to 3.58); 1.80 at equal priority | |
| `offload_vs_synproxy` | 14 | 15.8 (15.2 to 16.3) | |
| `offload_vs_kernel_helper` | 1.3 | 1.06 (1.00 to 1.06) | The helper hashes in native code and verifies nothing. BPF cannot rotate, and a program that only hashes and reflects reaches 1.19 to 1.30. |

Without AVX-512 the lanes are half as wide and cannot rotate. On an idle AVX2-only EPYC, the first four ratios were 0.75, 0.61,
0.68 and 0.43, as medians of three runs.

## Whole system over UDP tunnels

`lab/run lab/scenarios/NAME.toml --output DIR`, on loopback, with 60 servers and 30,000 connections/s. Unless stated, a
datagram to or from a node has one packet, and a send to or from a filter 90 to 120 datagrams. Each row is one run, in which no session broke and no connection was
half-accepted. Latency is net of RTT, and filter cores include kernel time. Rows marked "idle" are the median
(range) of three runs on an idle 32-vCPU EPYC guest (no AVX-512) with Linux 6.18; those marked 30 had 30 of the 32 cores.

| Scenario | Million SYN/s | Answered in 3 s | First SYN | Worst second | p99; p99.9, ms | Filter cores | Verdict |
|---|---|---|---|---|---|---|---|
| `demo`, with 0.1% loss and a filter crash (idle) | 10 | 99.9994% | 99.96% | 99.997% | 5.2 (5.1 to 6.2); 43 | 2.0 | passes |
| The same at the [baseline commit](baseline.md) (idle) | 10 | 99.9992% | 99.98% | 99.993% | 14.1 (12.8 to 23.8); 72 | 2.0 | passes |
| `peak` for 6 s: 4 M sessions, 400,000 requests/s (idle) | 15 | 100% | 100% | 100% | 5.2 (3.7 to 11.2); 11.6 | 2.9 (2.85 to 3.05) | passes in one run of three |
| `peak` at 11 M/s (idle) | 11 | | 100% | | 4.1 (3.6 to 7.3) | 2.3 | passes in two runs of three |
| `peak` (30), with 12 s of steal time | 15 | 100% | 100% | 100% | 10.8; 34 | 2.7, 61 MiB | misses its 5 ms p99 |
| `kill-at-peak` (30) | 15 | 100% | 99.74% | 100% | 13.5; 28.7 | 2.8 | passes |
| `few-tuples` (30) | 15 | 100% | 100% | 100% | 13.7; 69 | 2.8 | passes |
| `reconnect-storm`: 300,000 connections/s (30) | 15 | 100% | 100% | 100% | 14.0; 28.3 | 2.8 | passes |
| `line-rate` at 70 M/s, 24 packets per datagram, 38 per send (30) | 70 | 100% | 99.73% | 100% | 366; 1,147 | 4.5 | passes at this rate |
| `large-fleet`: 600 servers, 8 filters (30) | 10 | 99.9996% | 99.99% | 99.993% | 23.1; 70 | 3.6 | passes |
| `filter-changes`: 4 M sessions, 200,000 handshakes in flight | 10 | 99.997% | 99.25% | 99.95% | 9.9; 58 | 1.8 | passes; failover in 22 ms (kill) and 207 ms (pause) |
| `rotation` | 10 | 99.999% | | 99.94% | | | passes |
| `no-filter` | 10 | 99.999% | | 99.99% | | | passes |
| `no-filter` with `--set` of 4 M sessions and 400,000 requests/s (30) | 10 | 99.9994% | 99.996% | 99.99% | 24.6; 69 | | passes; 99.98% of the restarted server's players were reset |
| `full-servers`, outside its surges | 10 | 99.99% | 99.91% | 99.89% | 11.6; 53.3 | 2.4 | passes |
| `forged-completions` (30) | 10, and 10 M ACK/s | 99.9996% | 100% | 99.997% | 25.5; 83 | 3.7 | passes; 12 of 10^9 accepted |

- **5 ms at the peak** holds only on a quiet host. The three idle p99s came with 0.6, 5 and 41 s in which the guest's vCPUs
  waited for the host's. The filter has four workers there, and its CPU is close to the limit of 3 cores.
- **150 M SYN/s** is missed. A bundled SYN crosses loopback four times, and costs about 245 ns in the whole lab, 145 of them
  in the kernel. That is 37 cores at 150 M/s, of which the filter needs 8.
- **Overload.** At twice its capacity of 8.2 M SYN/s, one worker answers 2.3 M/s, because receiving the rest takes the core.
  Sessions carry on, and full service returns within a second. A server at its connection limit without a filter needs 8 s,
  because its clients retransmit their shed SYNs.

## Separate machines

Guests on a software network with an MTU of 60,000; up to 700 packets per datagram, and 1 or 2 datagrams per send. That
network is the limit: it loses replies at 4 M SYN/s per filter, when a filter uses under half a core.

| Run | Result |
|---|---|
| 1, 2, 4 and 8 filters, each offered 4 M SYN/s; two runs | They answered 3.96, 7.98, 15.7 and 31.4 M/s, and 3.86, 7.56, 14.9 and 29.3 M/s: 99% and 95% scaling. The network lost 13% and 16% of the packets, so both runs fail the players' criteria: 91% and 94% answered in 3 s, and 4 and 1 of 96,545 half-accepted. |
| `machines`: 10 M SYN/s, a partition during a rotation, a filter machine destroyed; one run | Passed: 100% answered in 3 s, 99.87% on the first SYN; p99 37 ms. A Linux client's longest wait was 227 ms. |
| `large-fleet`: 600 servers, 8 filters, 10 M SYN/s | 99.999% answered in 3 s; all 200,000 completions held for 120 s were accepted. |

## Linux servers, one frame per SYN

`bench/run server`, on veth, with 24 reserved cores. The first three rows use one core, and the others the default workers on 8
cores, with two more for the receive path.

| Measurement | syntick | Linux SYN cookies |
|---|---|---|
| SYN/s, with the receive path | 300,000 (200,000 to 300,000) | 190,000 (190,000 to 200,000) |
| Forged ACK/s, likewise | 420,000 (350,000 to 460,000) | 240,000 (190,000 to 240,000) |
| Accepts per CPU second of the process | 14,300 (14,100 to 17,800) | |
| 500 connections/s under 250,000 SYN/s | 2,000 of 2,000 without a retransmission; 0.86 cores | |
| The same under 250,000 forged ACK/s | 2,000 of 2,000; 0.69 cores | |
| Connections/s of 128 closed-loop clients under that SYN flood | 8,100 (7,200 to 8,700) | |
| The same under that ACK flood | 22,400 (20,300 to 24,900) | |

A server's share of a reconnect storm is 5,000 connections/s. Under the SYN flood, 0.7% of the SYNs got no reply, and each such
loss stalls a closed-loop client for 1 s.

In the [namespace lab](../docs/namespace-lab.md), 30 cores are flood, clients, router, filter and 60 nginx servers, with 30,000
kernel-socket connections/s. Every stage passes, and no connection fails. The stages run 20% below the highest trial that passed.

| | `make demo-linux`, two runs | `lab/linux/demo --offload`, one run of `curl`, `connections` and `faults` |
|---|---|---|
| SYN/s with the filter: stages; highest trial | 220,000; 280,000 | 280,000; 350,000 |
| SYN/s answered of an unlimited flood | 433,000 and 440,000, by four AF_XDP workers | 687,000 |
| Constant load: answered in 3 s; p99 | 100%; 34 and 19 ms | 100%; 9 ms |
| Faults: SYN/s; answered in 3 s | 220,000 and 180,000; 99.9999% and 99.98% | 220,000; 100% |
| Outage: filter paused; killed | 66 and 65 ms; 57 and 59 ms | 0; 0 |
| Outage: carrier lost; host lost | 154 and 5 ms; 147 and 139 ms | 5 ms; 138 ms |
| Rotation, rolling restart: answered in 3 s | 100% | |
| Detach and attach, at 88,000 and 72,000 SYN/s | 100% | |
| One server, 250,000 SYN/s and then forged ACKs/s, 500 connections/s | 100% | |

With the filter, the default passes at 13,000 to 20,000 SYN/s and 700 connections/s on 2 cores, and at 76,000 and 4,700 on 8.

## Commands

Idle nodes on loopback, medians: `python3 -m pytest -s -m slow tests/system/test_fleet_scale.py`.

| | 60 nodes | 600 nodes |
|---|---|---|
| One node, from start to ready | 24 ms | 23 ms |
| `insert --dry-run` | 62 ms | 273 ms |
| `status`, which samples twice, 250 ms apart | 302 ms | 632 ms |
| `keys rotate`, beyond its validity window | 4.2 s | 5.0 s |
| `keys rotate --emergency` | 1.1 s | 1.3 s |
