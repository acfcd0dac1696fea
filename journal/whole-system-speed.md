# Speed of the whole lab

All rates are over the UDP tunnel on loopback, with 60 servers and 30,000 connections/s. Unless stated, the machine is a
32-vCPU EPYC guest with AVX2, each datagram holds one packet, and a send holds about 120 datagrams. Each figure is one run.

## Problem

The first run of `peak.toml` (18 Zen 5 cores) answered 0.3% of attempts. The filter used 1.4 cores; the routers, the
clients and the servers were saturated. Each of five router workers sent to each server as soon as it had a packet, so
most sends held one or two packets, and a send that wakes a server costs about 10 us.

## Fewer sends

These three went in together, and were not measured apart. With them the same load is answered in full on 32 vCPUs.

- One router worker owns each server, and the others hand it their packets through a mailbox in memory. The number of
  sends to servers no longer grows with the number of workers.
- A busy worker forwards in rounds and sleeps between them, so its senders do not pay for waking it.
- The writer merges its small and large queues when the padding is cheaper than a second send.

## Latency

4 M sessions with 100,000 requests/s, 6 router workers, idle host. Handshake time net of RTT, in ms:

| Flood | Round | Pinned | p50 | p99 | Router cores |
|---|---|---|---|---|---|
| 1 M/s | 250 us | yes | 3.5 | 4.7 | 2.9 |
| 8 M/s | 250 us | no | 3.8 | 5.3 | 4.2 |
| 8 M/s | 250 us | yes | 3.7 | 5.0 | 4.1 |
| 8 M/s | 125 us | yes | 3.0 | 4.1 | 5.0 |
| 15 M/s | 250 us | no | 4.5 | 14.0 | 5.5 |
| 15 M/s | 250 us | yes | 4.2 | 6.8 | 5.5 |
| 15 M/s | 500 us | yes | 5.7 | 14.4 | 4.9 |

Most of the latency at low load is the lab's own batching. Halving the clients' tick and removing the 50 us timer slack
then brought the p50 of a lightly loaded run (`overload.toml` outside its overload) to 2.7 ms. Pinning matters only near
saturation, where it halves the p99. The final requests on 4 M sessions used to delay the last second's attempts
(p99 20 to 67 ms), so they now start 1 s later.

## Results

| Scenario | Within 3 s | First SYN | Worst second | p99 | Filter | Host |
|---|---|---|---|---|---|---|
| `peak.toml`, 15 M/s, before workers shared a backlog | 99.998% | 99.84% | 99.98% | 11.8 ms | 2.9 cores | idle |
| `peak.toml` | 100% | 99.96% | 100% | 28 ms | 2.9 cores, 49 MiB | busy |
| `peak.toml` | 99.97% | 97.99% | 99.67% | 1018 ms | 2.9 cores, 50 MiB | busy |
| `kill-at-peak.toml` (p99.9: 242 ms) | 100% | 99.82% | 100% | 146 ms | | busy |
| The same with 6 router workers, not 9 (invalid: the routers dropped 9%) | 98.6% | 89.8% | 96.5% | 3006 ms | | busy |
| `reconnect-storm.toml`, 7 router workers | 99.975% | 98.3% | 99.88% | 1016 ms | 3.0 cores | busy |
| `reconnect-storm.toml` | 97.4% | 86.5% | 92.1% | 3070 ms | 2.9 cores | busy |
| `line-rate.toml` at 60 M/s, 24 packets per datagram | 100% | 99.2% | 100% | 139 ms | 4.9 cores | busy |
| `line-rate.toml` at 70 M/s, 8 filter workers | 99.85% | 96.9% | 99.57% | 1380 ms | 5.2 cores | idle |

No session broke and nothing was half-accepted in any of them. On a busy host the guest's vCPUs waited 40 to 200 s in all
for the host's during a run, so those latencies say little. On a busy host, `peak.toml` at 10 and 12.5 M/s missed the
5 ms bound too, and once answered only 98.9%.

- **Peak.** The 5 ms bound is missed at 15 M/s: three AVX2 workers are 95% busy, so they queue. The highest rate measured
  within every bound is 8 M/s, with 100,000 requests/s.
- **Line rate.** 150 M/s is missed. With every vCPU busy, one bundled SYN costs about 80 ns in the generator, 110 ns in the
  router, 75 ns in the filter and 20 ns in the sink. That is 43 cores at 150 M/s, of which the filter needs 11. The router
  carries each SYN twice, and more than half of its time is in the kernel, so faster routing code cannot close the gap.
- **Kill at peak.** A probe's ICMP port unreachable removes a killed filter at the next probe, without waiting for the
  150 ms timeout. The servers then take the flood, which needs nine router workers.
