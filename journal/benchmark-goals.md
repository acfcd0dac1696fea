# Benchmarks against their goals, and single runs

[The manual](../docs/performance.md) has the figures that an operator sizes a fleet by, with their commands and hardware. This file has
the ratios that the design aimed for, the reason for each miss, and the results of single runs.

## One filter core on an interface

`bench/run veth`. These runs lost 5 to 10% of their CPU time to the hypervisor. A ratio is the median of the rounds' ratios.

| Ratio | Goal | Measured | Why it is missed |
|---|---|---|---|
| `offload_vs_synproxy` | 14 | 15.0 (10.6 to 16.2) | |
| `offload_vs_kernel_helper` | 1.3 | 0.83 (0.83 to 0.98) | The helper hashes in native code and verifies nothing, and BPF cannot rotate. |
| `offload_vs_reflector` | 0.8 | 0.51 (0.39 to 0.51) | Half of the program's instructions are the hash. |
| `worst_shape_vs_ordinary` | 0.6 | 0.60 (0.52 to 0.71) | |
| Session packets delivered at 1.5 times the capacity, with `--overload` | 0.99 | 0.986 (0.962 to 0.990); 0.73 without shedding | veth's ring of 256 frames overflows in bursts and pauses: a core with time to spare delivers 0.990. |
| Learned sources answered, likewise | 0.999 | 1.0000 (0.9997 to 1.0000) | |

Without shedding, the filter answered 2.93 (2.39 to 3.09) M SYN/s, against 2.68 with it.

## One server

`bench/server/run --rounds 2 --seconds 1 --figure NAME`, as ratios to stock Linux: the median (range) of all valid runs. Three runs of
10b175a alternated with three of the release, 05db8d3, and they lost 22 to 40% of their CPU time to the hypervisor. Linux's own median
latency varied from 0.3 to 2.3 ms, so small differences mean nothing. Nine of the 60 measurements ended with an error, whose text was not
recorded. The figures marked † then ran three more times on a quiet host (under 0.2% lost), without the release and without an error.

| Figure | Goal | Release | Measured | Why it is missed |
|---|---|---|---|---|
| `connection_rate` | 0.95 | 0.87 (0.81 to 0.98) | 0.946 (0.919 to 0.954) | Within the noise. |
| `median_latency` | at most 1.05 | 1.21 (0.87 to 1.30) | 1.03 (0.98 to 1.05) | |
| `established_packet_cpu` | at most 1.1 | 1.03 (0.97 to 1.04) | 1.13 (0.94 to 1.56) | Within the noise; no cause is known. |
| `nat_connection_cpu` | at most 1 | | 1.03 (1.00 to 1.05) | The programs and their lookups take about 3%. |
| `nat_cookie_connection_cpu` | at most 1.2 | | 1.16 (1.08 to 1.40) | |
| `flooded_connection_rate` † | 2 | 1.82 and 2.24 | 1.33 (0.81 to 3.85) | Where the flood takes a third of Linux's CPU time, a free defence would reach 1.5. |
| `flooded_connection_rate_per_core` | 2 | | 1.02 (0.85 to 1.43) | The same bound; the rest is unexplained. |
| The same with `--xdp` | 2 | | 1.10 (1.07 to 1.86) | Likewise. |
| `flooded_connection_rate_on_one_core` | | | 10.7 (8.9 to 30.9) | |
| The same with `--xdp` | | | 12.6 (6.6 to 66.4) | |
| `syn_per_core` † | 2 (2.2 in the release) | 1.55 (1.50 to 1.55) | 2.11 (1.75 to 2.63) | |
| The same with `--xdp` † | 10 | | 9.35 (6.23 to 13.28) | Stolen CPU time: the quiet runs' median is 12.6. |
| `random_options_per_core` † | 1 | | 1.93 (1.57 to 2.99) | |
| The same with `--xdp` † | 3.5 | | 6.81 (5.49 to 7.98) | |
| `ip_options_per_core` | 1 | | 1.54 (1.50 to 1.59) | |
| The same with `--xdp` | 3.5 | | 1.82 (1.23 to 2.15) | Probably shedding in stalls. Earlier runs that lost 5 to 25% had 3.57 (2.63 to 4.66). |
| `payload_per_core` | 1 | | 1.79 and 2.02 | |
| The same with `--xdp` | 3.5 | | 2.79 and 4.16 | Probably shedding in stalls. |
| `forged_ack_per_core` † | 2.2 | 2.04 (1.98 to 2.30) | 1.74 (1.61 to 1.99) | Each ACK needs a socket lookup, because the tuple bitmap can miss a socket. |
| The same with `--xdp` † | 3.5 | | 3.13 (2.89 to 3.38) | Half of the time is cache misses in the history, the tuple bitmap and the socket table. |
| `forged_rst_per_core` † | 1 | | 1.10 (0.87 to 1.14) | |
| The same with `--xdp` † | | | 1.96 (1.87 to 2.11) | |

Each commit ran its own benchmark. The release's offers a fixed 2 M packets/s for the SYN and ACK figures, and the current one searches for the
peak behind a router, so those ratios are not strictly comparable. The causes are from [the profiles](server-packet-cost.md).

| The quiet runs alone | Default | With `--xdp` |
|---|---|---|
| `flooded_connection_rate` | 1.13 (0.81 to 1.35) | |
| `syn_per_core` | 2.14 (1.99 to 2.63) | 12.62 (8.81 to 13.28) |
| `random_options_per_core` | 1.83 (1.57 to 2.04) | 7.17 (5.49 to 7.98) |
| `forged_ack_per_core` | 1.71 (1.61 to 1.99) | 3.07 (2.89 to 3.38) |
| `forged_rst_per_core` | 1.11 (1.08 to 1.14) | 1.90 (1.87 to 2.03) |

## One filter core on a tunnel, release 0.2.0

`bench/run tunnel` and `bench/run core`, one run each.

| Ratio | Goal | Measured |
|---|---|---|
| `vs_scalar_siphash` | 1.5 | 0.70 |
| `hostile_vs_ordinary` | 0.5 | 0.59 |
| `single_vs_echo` | 0.9 | 0.71 |
| `bundled_vs_echo` | 0.65 | 0.41 |

AVX2 lanes are half as wide and cannot rotate. The echo goals leave about 10 ns per packet, and answering takes 16 even with AVX-512.

## Simulated servers over UDP tunnels, release 0.2.0

`lab/run lab/scenarios/NAME.toml --output DIR`, on loopback, with 60 **simulated** servers and 30,000 connections/s. A datagram has one
packet, and a filter's send 90 to 120 datagrams. No session broke and no connection was half-accepted. Rows from `demo` on are one run.

| Scenario | Million SYN/s | Answered in 3 s | First SYN | Worst second | Filter cores | Passed |
|---|---|---|---|---|---|---|
| `pulses`, on standby | 15 | 100% | 100% | 100% | 2.7 | two runs of three; one was invalid |
| `reply-cap`: 10 and 100 times the cap | 15 | 100% | 99.97% | 100% | 2.3 | yes |
| `demo`, with 0.1% loss and a filter crash | 10 | 99.9997% | 99.93% | 99.997% | 2.0 | yes |
| `peak`, with 4 M sessions | 15 | 100% | 100% | 100% | 2.9 | yes: p99 4.0 ms, 133 MiB |
| `kill-at-peak` | 15 | 100% | 99.87% | 100% | 2.8 | yes |
| `few-tuples` | 15 | 100% | 100% | 100% | 2.8 | yes |
| `reconnect-storm` | 15 | 100% | 98.9% | 100% | 3.0 | yes |
| `filter-changes` | 10 | 99.996% | 99.25% | 99.95% | 2.3 | yes |
| `no-filter` | 10 | 99.9997% | 99.998% | 99.99% | | yes |
| `full-servers`, outside its surges | 10 | 99.994% | 99.90% | 99.95% | 2.4 | yes |
| `line-rate`, 24 packets per datagram, 28 per send | 70 | 77.8% | 52% | 56% | 5.0 | **no**: it shed half |

On separate machines, with up to 700 packets per datagram and one datagram per send, `scaling` answered **149.6 M SYN/s** with 64 filters on 26 cores,
in one run. A worker that is offered 12 to 18 M SYN/s now answers 7.8 to 5.2 M, which is [as much as 0.1.0](../journal/load-shedding.md).

## Commands, release 0.1.0

With 600 idle nodes on loopback, on 0.1.0, `status` took 0.6 s, `insert --dry-run` 0.3 s, an emergency rotation 1.3 s, and a planned one 5 s
beyond its validity window: `python3 -m pytest -s -m slow tests/system/test_fleet_scale.py`.
