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

The goals for `bench/run server`, as ratios to stock Linux, are 0.95 for connections/s, 1.05 for the median latency, 1.10 for the CPU per
uploaded packet, and 2 for connections/s under a flood. With NAT, the goal for the CPU per connection is 1 without a flood and 1.2 with
cookies. For SYNs and forged ACKs it is 2.2, and for every other flood 1. With `--xdp` it is 10 for SYNs, and 3.5 for SYNs with IP
options and for forged ACKs.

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
