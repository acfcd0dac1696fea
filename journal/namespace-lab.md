# The namespace lab and the routing configuration

The lab must run the configuration that operators get, with real kernels at both ends, under as much load as one machine can
generate. All figures are from one 32-vCPU AMD EPYC guest with Linux 7.3, over veth, one frame per SYN. **The machine was
shared with compilers and other tests at a lower priority, and each figure is a single run.**

## Routing decisions

| Problem | Options | Choice |
|---|---|---|
| BIRD 2.0.12 installs only hash-threshold ECMP, which moves other servers' flows when one leaves | Mirror a kernel table that BIRD fills; read BIRD's control socket | The socket. A mirror could see a half-written IPv6 route and evict live servers (reasoned, not tried). The socket also reveals a restart of BIRD, after which no member is removed for 20 s. |
| Announce only a ready node | `birdc enable`; a kernel route that BIRD learns | The route, which does not depend on BIRD's run-time state and is cleared by a reboot. |
| When to withdraw a server | At once; after a timeout | After 15 s. A withdrawal breaks sessions that a restart of the process does not. |
| "Packet too big" hashes unlike its connection | Layer-3 hashing, which follows the quoted header but sends a whole NAT to one server; broadcast | Broadcast, rate-limited. Transfers behind an MTU of 1280 complete. |

## Runs with 60 servers

`lab/linux/demo`, ten cores for the flood, ten filter workers on AF_XDP in copy mode. An unlimited flood sent 1.16 to
1.22 M frames/s, of which the filter answered 0.91 to 0.94 M/s. The 60 servers alone answered 1.05 M/s.

| | Run 1 | Run 2 |
|---|---|---|
| Flood; connections/s | 72,000; 4,270 | 240,000; 19,000 |
| curl, options, "packet too big" | pass | pass |
| Constant load, answered within 3 s | 100% of 21,489 | 100% of 95,852; 3.7% retransmitted |
| Faults, answered within 3 s | 100% of 153,700 | 100% of 693,310; invalid, 93% started on time |
| Outage: SIGSTOP; SIGKILL | 63 ms; 60 ms | not meaningful, see below |
| Outage: carrier loss; silent host loss | 3 ms; 129 ms | not meaningful |
| Outage: insertion; restart; removal | 0; 0; 0 | **1,181 ms; 1,406 ms**; 0 |
| Rotation | 100% of 81,034 | **98.4%** of 450,200; invalid, 85% started on time |
| Rolling restart | 100% of 110,096 | 100% of 636,473; invalid, 92% started on time |
| Detach; attach, at 40% of the flood | 100%; 100% | 100%; 100% |
| Broken sessions, resets, half-accepts, wrong replies | 0 | 0 |
| BFD while one worker sheds 89 to 90% | stayed up | stayed up |
| One server with one SYN worker, 500 connections/s, SYN flood | 100% | **90.0%**; it answered 131,000 SYN/s |
| The same with forged ACKs | 100% | 100% |

30,000 connections/s was not sustained: beside 370,000 SYN/s, 93% of them started within 100 ms.

In run 2 the path through a running filter lost most packets for a second at a time, and the filter's BFD session failed 17
times, two of them intended. The same load passed while the filter was paused, killed or removed.

This is open. The likely cause is in the lab: a veth's NAPI instance stays on the CPU that scheduled it until its 256-frame
ring is empty, and that CPU also runs every later namespace, so the instances can collect on a few saturated CPUs. A trial on
ten cores with ten servers, 4 s each, supports this only in part:

| NAPI on the filter's link | 75,000 SYN/s, 6,500 connections/s | 112,500 SYN/s scheduled, 8,450 connections/s |
|---|---|---|
| In softirq, as the lab runs | 0.08% slower than 190 ms | 12.6%; BFD failed twice |
| In `SCHED_FIFO` threads on both ends | 4.7% | 0.04%; BFD stayed up; 89% of the flood sent |

The threads were not adopted: they are untested at full size, and would have to be set up again after a carrier loss.

The single server now runs four SYN workers. That has not been measured at 250,000 SYN/s.

## Wrong guesses and lessons

- **4,000 connections/s per client process.** Over veth a sender also runs the router and the receiver's TCP, about 250 us a
  connection. The clients lagged whatever the flood, and the search lowered both rates for nothing: that is run 1. A process
  now opens 1,000/s.
- **Priorities.** With scheduler autogroups, `nice` in other sessions has no effect. Ten nominally reserved cores sustained
  anything from 5,000 to 200,000 SYN/s.
- **Batching on the filter's link.** SYN-ACKs/s from three workers, 2 s each: 377,000 as it is; 357,000 with NAPI deferred
  by 100 us on the filter's end; 353,000 on both ends; 332,000 with XPS; 298,000 with XPS and deferral. None was kept.
- **Early demultiplexing** on the router was 5% of the flood cores' profile, and bridge netfilter ran for every server
  packet. Both are off in the lab; their gains were not measured alone.
- **Stock Linux retransmits SYN-ACKs** to forged sources for a minute, which the next flood counted as wrong replies.
