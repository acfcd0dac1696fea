# Why the namespace lab failed at full size

## Problem

With 60 servers and 30,000 connections/s, `make demo-linux` failed in 0.2.0: `full-rate-faults` answered 94.7 to 96.7% within 3 s, and
`faults` had outages of over a second. No session broke. A first series of trials on that release, three runs for each switch at
2.7 M SYN/s, found three causes and left one open.

| Change, alone | Seconds in which most connections were slow after a removal | Other effect |
|---|---|---|
| None | 1.80 to 3.55 | |
| No periodic dump of all TCP sockets | 0.67 to 0.71 | The dumps took over 6 of the servers' 11 cores. |
| A TCP hash table for each server | 0.56 to 0.66 | Each dump had walked all 60 servers' sockets. |
| A key lease on the filter | 1.98 to 2.11 | A pause cost 0 to 2 ms instead of 451 to 506. |
| Cookies from 256 half-open sockets | 0.75 to 1.29 | Rejected: 3 of 5 long removals reset 5 to 7 connections, for an unknown reason. |

The first three are now in the product and the lab. Together, with the same filter faults at 650,000 SYN/s (Linux router, veth, one frame per SYN, a
32-vCPU EPYC guest, three alternated runs, no firewalls):

| | 0.2.0 | 842dd63 |
|---|---|---|
| Failed checks in `faults` and `rollout` | 1, 4, 2 | 0, 0, 0 |
| Answered within 3 s | 100%, 99.11%, 99.55% | 100% in each |
| Slower than 190 ms | 16.8%, 20.1%, 16.1% | 0.5%, 0.8%, 1.1% |
| p99 | 2,033, 2,957, 2,106 ms | 108, 169, 206 ms |

The release's first run lost 6% of its CPU time to the hypervisor.

## BFD had three separate causes

**A restart stalled the CPU.** A real-time thread that sleeps for 1 ms beside a starting filter woke 137 to 252 ms late in 9 of 12 starts.
`strace -T` put that time in the creation of one 69 MiB array map, whose pages the kernel clears without rescheduling. With maps of at most
5 MiB, kept across restarts, the longest delay in six starts was 19 ms. The verifier takes 120 ms but reschedules, so the guess that it
was a second cause was wrong.

**BIRD expired again 3 s later,** because it deleted its session when BGP went down, and came back with a new discriminator. A static
BFD neighbor keeps it.

**BFD packets were lost in the filter's ring.** Expiries remained around SIGSTOP, when no process starts: in 5 of 16 trials without a lease and
in 0 of 9 with one. The first guess, that softirqs starved BIRD, was wrong: the longest softirq was 12 ms. Captures at both ends
settled it. On 0.2.0, with 10 cores, 20 servers and 0.92 M SYN/s, through five pauses of 2 s:

| | Process running | Process paused |
|---|---|---|
| Longest interval between two packets that either BIRD sent | 49 ms | 51 ms |
| Frames dropped per second at the router's end of the filter's veth | 660 to 2,350 | 10,650 to 26,900 |
| The router's BFD packets that did not arrive | 0 of 474 | 7 of 242, with one gap of 191 ms and one expiry |
| The filter's BFD packets that did not arrive | 0 | 0 |

A filter without keys returns every SYN. Over veth, the CPU that empties the filter's ring then also routes that SYN and starts the
server's receive path, so the ring of 256 frames overflows, and BFD shares it. The same run lost 21 of the servers' BFD sessions, whose
queues were overflowing too; the router keeps those servers, because they still answer ARP. The lease removes the cause, since a paused
filter no longer returns SYNs.

## What the lab hid

- It silently retried `insert` after a BFD failure, and checked BFD in two stages only. Any BFD failure now fails its stage, and the real `watch`
  runs throughout. The retry could go only once a starting server no longer stalled a CPU.
- "Retransmitted" meant slower than 190 ms. Clients now read `tcpi_total_retrans`. In the runs above, 0.31 to 0.36% retransmitted, which is
  about the 150 ms that BFD needs to notice a silent host; the other slow connections only waited for a CPU.
- A run that lost its CPUs to the hypervisor was judged. It is now invalid, although its checks of correctness still count.
- `not_started` did not say that the clients had run out of descriptors. It now carries the errno.

Starting 60 loaded servers one by one took 170 s, twice. They now start six at a time.

## Six more failed runs

**A queue for every CPU made it worse.** To keep BFD out of the flood's rings, the filter's link got one queue per CPU, mapped by XPS. But a
client's frame keeps its sender's CPU after RPS has moved it, so every router CPU then sent on the queues of the clients' CPUs, which BIRD
also uses. With 12 cores and an unlimited flood, 105,000 to 112,000 SYN-ACKs/s came back, against 300,000 to 309,000 with the old mapping. The first
suspect, the filter's shedding, was wrong: without it, 119,000 to 136,000 came back. Four cores had not shown this, because they have a
single router CPU. The change is reverted.

Three whole runs at full size had that mapping (08cedfd, mixed firewalls), and all failed:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| SYN/s behind the Linux router, as calibrated | 45,000 | 24,000 | 60,000 |
| `full-rate`: million SYN/s; answered; p99 | 3.9; 100%; 189 ms | 3.1; 100%; 134 ms | 3.9; 100%; 306 ms |
| The same on 0.2.0, without firewalls, alternated | 3.5; 100%; 33 ms | 3.7; 100%; 29 ms | 3.6; 100%; 23 ms |
| Faults of the filter's process | 97.6%; 62 SYNs reached servers | 100%; 1,488 retransmitted | 66.5%; 47 sessions failed; invalid |
| Removal for 0.5 s | 97.9%; 117 resets; 3 sessions failed | 94.6%; 127 resets; 1 session failed | 99.5% |
| Other failures | | `pulses`, 98.4% | `rollout`, 98.8% |
| BFD expiries in `overload`; in the XDP router's calibration | 2; 3 | 2; 3 | 2; 3 |

Three runs of four stages followed, with the old mapping (2c8b664). The hypervisor took 11 to 18% of the CPU time in parts of the last two,
which makes those parts invalid.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `connections`: SYN/s; answered | 310,000; 100% | 330,000; 100%; invalid | 530,000; 100% |
| `faults` | 100% | 99.6%; invalid | 72.1%; 6 sessions failed; invalid |
| `full-rate`, client-like SYNs: million SYN/s; answered; p99 | 3.8; 100%; 64 ms | 3.0; 99.9998%; 479 ms; invalid | 3.5; 100%; 40 ms |
| Faults of the process: answered; SYNs at servers; clients that retransmitted | 100%; 18; 111 | 99.999%; 37; 20,707; invalid | 100%; 0; 9 |
| Removal for 0.5 s | 99.9998%; 1 reset | 99.86%; 2 resets | cut off by the run's time limit |
| BFD expiries in the XDP router's calibration | 1 | 1 | 1 |

## What caused them

A seventh run on an idle machine was the worst: `faults` had an outage of 1.5 s, the rolling restart a p99 of 2.4 s, and `rollout` answered 38%.
Each stage was slower than the one before, which pointed at state that accumulates. There were three faults of the product and five of the lab.

| Cause | Evidence | Change, and its effect alone |
|---|---|---|
| Lab: all namespaces share one conntrack table of 262,144 buckets. | 8.2 M entries in `/proc/slabinfo`. Deleting them blocked kernel workers for over 120 s, and stalled a CPU for 3 s in the next run. | Timeouts of 2 to 8 s for closed and half-open entries, since only the whole machine's table can be resized: 0.5 M entries. `rollout` went from 38% to 100%, and the restart's p99 from 2,411 to 28 ms. |
| Product: a TIME_WAIT socket without a conntrack entry needed the process. | With those timeouts, 7,509 retransmissions and 6 timeouts in a rolling restart. | [Removed in BPF](firewall-enforcement.md): none of either. |
| Product: Linux answered the first 3,584 SYNs of each listener after a filter left. | 120 listeners then repeated 430,000 SYN-ACKs. | [Cookies from the first SYN](flood-onset.md): a removal went from 91.6–96.5% to 99.97%. |
| Product: a full backlog lost the segments that complete a conntrack entry. | On hosts with NAT, 2 resets and 8 to 240 timeouts per removal. | [They are sent again](firewall-enforcement.md): none in four removals. |
| Lab: firewalls were assigned modulo 4, and CPUs modulo 16. | Each CPU had one kind of firewall, and the first two of every four were busiest. | Contiguous quarters. Not measured alone. |
| Lab: behind the XDP router, a client's frame took another CPU's queue. | RPS chose CPU 14 + i and queue i, but XDP sends on queue CPU mod 18. | The queues' CPUs begin at a multiple of their number: 54 retransmissions became 0. |
| Lab: the servers' counter of SYNs included probes. | A count at the router, by destination, finds none from the flood or the clients. | That count replaces it. |
| Lab: the second fleet counted the first one's BFD failures, from the same log. | The "expiries in calibration" always equalled the first fleet's total. | Each fleet has its own logs. |

The rows that name a removal or retransmissions, apart from the second, are from 10 cores, 20 servers and about 1 M SYN/s.
`service-route watch` also took 12% of the servers' CPU time, by starting `ss` and `nft` every second. It now polls a listening server every 3 s.

My earlier suspects were shedding, for the retransmissions, and a full ring, for the calibration's BFD. Both were wrong, although the
[false shedding](xdp-overload.md) was real.

**One BFD expiry remained** behind the Linux router, with 505,000 SYN/s sent and 230,000 answered. A veth polls a queue on the CPU that first
sent on it. When BIRD or a probe did that for one of the flood's queues, the sender no longer waited for the filter, sped up, and kept the ring full.
The routing processes now have a CPU and a queue of their own, and every frame of an unlimited flood is answered.

**`overload`** had an unlimited flood into one ring of 256 frames, behind a router that makes a drop cost almost as much as a reply. No filter can
keep BFD up beyond the rate at which it can drop, and 0.2.0's version of the stage never asked that: its XDP program kept up, and only the AF_XDP worker
was saturated. The stage now runs behind the XDP router, and floods at 1.5 times the highest reply rate of a ramp. BFD still shares that queue.
A first version ramped until the filter shed a third, but a filter that sheds falsely would have passed that.

## The calibration overcommitted the servers

The next whole run passed everything behind the XDP router, at 3.4 M SYN/s, but failed `faults` (98.4%) and the detached half of `rollout` (94.8%, on
stock Linux). The servers had become faster at cookies, so the calibration accepted 700,000 SYN/s for them. It looked only at the replies, which softirqs
send before any process runs. The connections alone took two thirds of those 16 CPUs, and with the flood they were 90 to 99% busy. One server answered
neither BFD nor ARP for 3 s, so the router removed it, and five sessions broke. **A host that is starved for that long loses its sessions.**

The calibration now also requires 15% of idle time on the servers' CPUs. They get 20 CPUs instead of 16, and 12 instead of 11 behind the XDP router, where a
removal had passed with only 99.93%. The senders lose those CPUs, so the floods are smaller.

## Every whole run since

| Run | Million SYN/s: Linux router; XDP router | Removal: answered within 3 s | Verdict |
|---|---|---|---|
| 1 | 0.28; 2.7 | 100% | passed |
| 2 | 0.23; 2.6 | 100% | passed |
| 3 | 0.29; 2.6 | 99.995% | **failed**: one reset in the removal |
| 4, with the change below | 0.22; 2.3 | 100% | passed |
| 5 | 0.22; 2.1 | 99.989% | passed |
| 6 | 0.18; 2.6 | 100% | passed |

No server was unready in run 3, and I found only one path to a reset in the source. While a completion waits in a deep backlog, another handshake
can evict its verdict, so that its next segment submits the SYN again. That SYN's conntrack entry then takes the first attempt's segments for its reply,
and on a host with NAT the connection opened without the reversal. The program now checks the direction on every path. The race was not reproduced and has no
test, and three runs cannot show that a fault of one in 700,000 connections is gone.

The 0.5 s removal has the least margin: its p99.9 reached 2.8 s twice. `overload` measured capacities of 0.8 to 1.2 M SYN/s, so in the runs with
the lowest, the true load was below 1.5 times the capacity.
