# The namespace lab and the routing configuration

The lab must run the configuration that operators get, with real kernels at both ends, under as much load as one machine can
generate. All figures are from one 32-vCPU AMD EPYC guest with Linux 7.3, over veth, one frame per SYN. Other jobs ran on the
CPUs that the lab did not use, and **each figure is a single run.**

## Routing decisions

| Problem | Options | Choice |
|---|---|---|
| BIRD 2.0.12 installs only hash-threshold ECMP, which moves other servers' flows when one leaves | Mirror a kernel table that BIRD fills; read BIRD's control socket | The socket. A mirror could see a half-written IPv6 route and evict live servers (reasoned, not tried). The socket also reveals a restart of BIRD, after which no member is removed for 20 s. |
| Announce only a ready node | `birdc enable`; a kernel route that BIRD learns | The route, which does not depend on BIRD's run-time state and is cleared by a reboot. |
| When to withdraw a server | At once; after a timeout | At first after 15 s, which was wrong: see routing.md. |
| "Packet too big" hashes unlike its connection | Layer-3 hashing, which follows the quoted header but sends a whole NAT to one server; broadcast | Broadcast, rate-limited. Transfers behind an MTU of 1280 complete. |

## Loss on the filter's link

At first only the flood had its own CPUs. At 240,000 SYN/s and 19,000 connections/s the path through a running filter then lost
most packets for up to 1.4 s, and its BFD session failed 15 times. The same load passed without the filter.

The device counters showed the cause. A veth with XDP or GRO has a ring of 256 frames per queue, and its NAPI instance stays on
the CPU that scheduled it until the ring is empty. That CPU also ran the router, the server's TCP and the client's TCP, whose
packets scheduled more instances on it. In one trial a single CPU spent 88% of its time in softirq, and the others about 20%.
The filter shed nothing and bypassed nothing, so its sockets and heartbeat were not involved.

Now each ring has one producing CPU, which empties it after each frame. The deep queues are RPS backlogs, in front of the router
and of each server. Trials of 3 s on 24 CPUs, with 20 and 24 servers:

| SYN/s; connections/s | | Frames dropped at the link's rings | Connections that retransmitted | BFD failures |
|---|---|---|---|---|
| 200,000; 14,000 | Before | 243,675 | 61% | 1 |
| | After | 0 | 0 | 0 |
| 300,000; 19,000 | Before | 95,724 | 14% | 0 |
| | After | 0 | 0.16%, shed by the workers | 0 |
| Unlimited (840,000); 19,000 | After | 0 | 43%, shed by the workers | 0 |

| Option | Result |
|---|---|
| RPS on the clients' link too | Their CPUs were 83% busy instead of 37%, and the servers' no less. Inter-processor interrupts are costly in this guest. Dropped. |
| NAPI in `SCHED_FIFO` threads, on ten CPUs | Connections that retransmitted fell from 12.6% to 0.04% at one load, and rose from 0.08% to 4.7% at a lower one. The threads end with the carrier. Dropped. |
| A filter queue for every CPU, without RPS on the router | Not tried. It saves interrupts, but clients would not share queues with the flood. |
| 5 router CPUs of 24 | The flood fell short at 170,000 SYN/s: forwarding for 22,000 connections/s takes about three CPUs. |
| 9 server CPUs of 24 | With the flood on the servers, requests waited 1 to 2 s. They now have half of the CPUs. |

## Choosing the rates

One vCPU can be half as fast as the next for seconds at a time, and each flood worker has a fixed share. At 270,000 SYN/s, which
a 2 s trial had passed, the generator sent 97.7% during the rolling restart, so the stages run 20% below the trial. The same
effect limits `--offload`: ten CPUs sent 720,000 SYN/s without a schedule, but kept one only at 350,000. Workers that share one
schedule might close that gap, and were not tried.

On small machines the roles that share a CPU matter more than the rates. With the clients on the servers' CPU of 2, as few as
half of the connections started on time. With the filter on a servers' CPU of 4, 12% retransmitted in the rolling restart.
Running the sessions during the trials did not help alone. With the servers apart and the generators at nice -5, which were
changed together, two runs on 2 CPUs, two on 4 and one on 8 passed. One on 3 CPUs measured outages of 166 and 105 ms at the
filter's restart and removal; the cause was not examined.

## A defect that the lab found

Detaching 48 overloaded servers at once reset 17 of 351,623 connections. A capture of a smaller run showed syntick's SYN-ACKs at
the very end of the drain. The command stopped renewing its 1 s lease while it removed the programs, which needs the kernel's
routing lock. With each netlink request delayed by 1.5 s, 75 handshakes were reset; with a last lease of 60 s, none.

## Wrong guesses and lessons

- **Too few client processes.** They lagged whatever the flood, so the first search lowered both rates to
  72,000 SYN/s and 4,300 connections/s.
- **Priorities.** With scheduler autogroups, `nice` in other sessions has no effect. Ten nominally reserved cores sustained
  anything from 5,000 to 200,000 SYN/s.
- **Batching on the filter's link.** SYN-ACKs/s from three workers, 2 s each: 377,000 as it is; 357,000 with NAPI deferred
  by 100 us on the filter's end; 353,000 on both ends; 332,000 with XPS; 298,000 with XPS and deferral. None was kept.
- **Early demultiplexing** on the router was 5% of the flood cores' profile, and bridge netfilter ran for every server
  packet. Both are off in the lab; their gains were not measured alone.
- **Stock Linux retransmits SYN-ACKs** to forged sources for a minute, which the next flood counted as wrong replies.

## A router that forwards in XDP

Linux forwarding limited the lab to 240,000 SYN/s, and to 520,000 with the offload and the in-kernel server. Static routes in an
XDP program would be fastest, but would bypass BIRD and the routing files, so the program asks the kernel's tables instead.
Evaluating the policy rules was about a tenth of the flood CPUs' profile, so it names the two tables itself. The kernel hashes a
lookup from BPF differently from a packet, so all inbound TCP must take the program, and every neighbour is permanent.

An unlimited flood from 17 CPUs with 30,000 connections/s, 4 s each, one run in each of three divisions of the other CPUs, on a host
whose steal time reached 3 cores. The clients' frames still entered through native XDP:

| NAPI deferred on | M SYN/s answered | Connections that retransmitted |
|---|---|---|
| Nothing | 3.4, 3.6, 3.8 | 41%, 28%, 30% |
| The flood's port, 100 us | 5.9, 5.2, 4.6 | 30%, 27%, 28% |
| And the filter's interface | 5.7, 4.7, 4.6 | 7%, 37%, 21% |
| And the clients' port | 5.9, 5.1, 4.7 | 0.15%, 15%, 18% |
| And the servers' interfaces, 500 us | 5.0, 5.4, 4.3 | 41%, 22%, 50% |

I took the one good run for the rule and the others for steal time, which was wrong: with sessions added, half of all connections
retransmitted and 11 to 25% failed. It was the first lesson of this file again. A ring of 256 frames with several producers is emptied by
whichever CPU owns its NAPI instance, and deferral lets a busy CPU keep it. The clients' frames now reach the flood's CPUs through
RPS and generic XDP, so each of the filter's queues has one producer, and only the flood's port is deferred, by 200 us.

## Resets that were the lab's

With the server in `auto` mode, 3 of 5 runs of `faults` on shared CPUs reset 4 to 8 slow handshakes. A capture showed Linux's own
SYN-ACK, no retransmission of it, and a reset. I first suspected the check of Linux's cookies at a minute's boundary, but the times did not
fit. Linux discards a half-open connection if it cannot send a retransmission, the flood's retransmissions come in bursts of
thousands, and a veth without a qdisc reports a full backlog to TCP. With a qdisc on each server, 8 of 8 runs had no reset.

## The full-rate stages

30 CPUs, 60 servers, 30,000 connections/s, one run for each division of the CPUs, at 90% of the unlimited rate and the faults at 72%.
No session broke in any. Rates are in M SYN/s.

| Server, client and flood CPUs | 8, 3, 19 | 9, 3, 18 | 10, 3, 17 |
|---|---|---|---|
| Unlimited flood, answered | 5.42 | 5.02 | 5.04 |
| Client-like SYNs: sent; share of the schedule | 4.72; 96.3% | 4.40; 97.7% | 4.33; 96.1% |
| Without options: the same | 4.74; 96.8% | 4.44; 98.8% | 4.32; 96.1% |
| Both: answered in 3 s; retransmitted | 100%; 6 to 8% | 100%; 0.1 to 1.2% | 100%; 0.1% |
| Faults: sent; answered in 3 s | 3.89; **81%** | 3.58; 100% | 3.58; 100% |
| Faults: longest time in which most connections retransmitted | 3.6 s | 1.9 s | 0.6 s |
| Pulses: answered in 3 s; passed of a pulse | 100%; 0.7 ms | 100%; 0.8 ms | 100%; 0.9 ms |

Five of the six constant loads and one run of pulses are invalid, because the senders fell more than 2% short. The lab therefore
runs at 75% of the unlimited rate, with 10 CPUs for the servers, which need that slack to work off the retransmissions after a fault.

The goal was 6 M, and 5 M through faults. A flood CPU carries 0.29 M here, against 0.37 M in a prototype with static routes that
checked the replies in the router and had no sessions. The route lookups, the hop to the reply checker and the clients' generic XDP
were not measured apart. Without a filter the servers answer only part of such a flood, so a fault that lasts over 1 s would fail.
