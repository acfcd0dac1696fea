# The flood and client generators

## Problem

The lab must send 10 to 150 M forged SYNs a second that cannot be told from real ones, run 4 M sessions, and verify every
byte, on the machine that also runs the fleet. Every core that a generator takes is missing from the system under test.

Figures are from a shared virtual machine (32 vCPUs of an AMD EPYC, load average 20 to 40), g++ 12. The same binary varies
by up to 40% between runs there, so small differences mean nothing.

## What the clients report

The choice was between histograms computed in the generator and one record per connection and request. Records cost 128
and 24 bytes each, about 1 GB for the largest scenario. They won because the omission rules need to know when a node was
down, which only the runner does, and because a checker can then recompute every figure without trusting the generator.

## Forging

Replaying a prebuilt pool would be the fastest, but it repeats tuples. Instead there is one template per stack, MSS and
family, with the checksum of its constant part, and each packet patches in the rest.

One worker, five stacks, six MSS values, 10% IPv6, sent over loopback to a socket that nobody reads. Rates are per CPU
second of the generator, kernel included, at 24 packets per datagram and 1024 packets per send.

| Change | Before, M SYN/s | After | Kept |
|---|---|---|---|
| One loop per family, flows written field by field, one multiplication per random draw (not measured apart) | 25.9, 28.3, 23.7 | 25.9, 37.1, 36.6 | yes |
| Template indexes drawn in a pass of their own, on the guess that loads waited for store addresses | 34.7, 25.8, 26.3 | 22.8, 25.7, 35.9 | no |

The goal was 40 M/s. The profile is now flat, and more would need vector lanes. At one packet per datagram and 128 datagrams
per send the rate is 16.5 to 17.4 M/s. Single bundled runs of the other kinds gave 21 M/s for ACKs, 16 M/s for malformed
packets, 22 M/s from 4 M session tuples and 10 M/s from a Zipf pool of 1 M addresses, which costs two cache misses a packet.

## Clients

The first run with 4 M sessions collapsed, with all four client workers saturated. The test load for the following was one
worker with 1 M sessions, 14,000 connections/s and 50,000 requests/s, first alone and then with 2.5 M forged SYN-ACKs/s.
Each row is one run, and includes the rows above it.

| Change | Cores, no flood | With the flood |
|---|---|---|
| Start | 0.71 | saturated; 17% of attempts failed |
| Huge pages; timer buckets as arrays with stale entries, not linked lists | 0.57 | 0.74 to 0.87; 2% failed |
| Prefetching in groups of 16: hash slots, then entries and timers | 0.48 | 0.63 to 0.72; none failed |
| A hash test instead of a bitmap for forged sources | 0.44 | 0.51 to 0.74; none failed |

- Wrong guess: that sends were the cost. One router per worker instead of all five left the clients' CPU unchanged at 2.8 to
  3.0 cores. It stayed because it makes fewer sends for the routers to read. The cost was memory latency.
- The prefetches did nothing at first, because g++ deleted the calls to functions that only prefetch. `objdump` showed it.
- To discard SYN-ACKs for forged sources, a worker first tested a 2 MiB bitmap of its addresses. The bitmap did not stay in
  cache, and that function took a quarter of the worker's time. Splitting its loop changed nothing. The pool is now drawn from
  the addresses whose seeded hash is small, so the test reads no memory, and the function takes 6%. To a node, which does not
  know the seed, the pool is still a random subset of the prefixes.
- A SYN-ACK that answers a forged SYN on a player's tuple bypasses the emulated path. Otherwise its random loss would
  exempt that connection's latency samples, and a flood on session tuples would exempt them all.

## Scheduling

`filter-changes.toml` at full size, on all 32 vCPUs while builds and tests ran beside it, with 6 router, 6 client and 3
filter workers. Each row is one run, and includes the rows above it.

| Change | Answered within 3 s | Packets that reached the routers | Verdict |
|---|---|---|---|
| Each process in its own session | 87.6% | 82.4% | invalid |
| One session for the whole lab, with a raised autogroup priority | 90.2% | 86.8% | invalid |
| `pin_workers` | 99.998% | 100% | passed |

Scheduler autogroups were at most a small part of the cause. In a similar unpinned run, `/proc/PID/task/*/schedstat` showed
the router's workers waiting for a CPU as long as they ran, while the machine was 15% idle. The invalid runs broke 15 sessions
and 1 session, all by the 30 s timeout.

In the run that passed, at least 213,937 handshakes were in flight at each change, and all 725,000 held completions were
accepted. The router dropped the killed filter after 13 ms and the paused one after 155 ms. No SYN was retransmitted around
an insertion or the removal, other than for loss on the client path. About 1,850 were around the paused filter's return.
