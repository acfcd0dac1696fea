# Linux nodes in the scenario lab

## Problem

The scenarios, their faults and their judge ran only against the simulated server and the tunnel filter. The product had passed
12 M SYN/s on separate machines, but with 1,000 connections/s and a flood that died with its filter
([separate-machines.md](separate-machines.md)). A failure at peak had never run on what people deploy.

A software network between VMs carries about 40,000 datagrams/s per machine, so frames cannot cross it one by one. A gateway on each
node's machine unpacks the routers' bundles, and sends each packet once, as one frame, through AF_XDP on a veth.
[customer-size.md](customer-size.md) has the runs at full size.

## The way back

A simulated node answers the peer that sent a packet. A frame has no peer, and only the client's own machine can deliver a reply.

| Option | Outcome |
|---|---|
| Learn a router for each flow or address | Rejected: a flood from the clients' addresses arrives from every router, and would divert their replies. |
| The client's address selects the machine | Chosen for servers. It is not enough for filters: the `other_server` probe has a second router on the same machine, which must get its own segments back. |
| The router's machine and port are the frame's source MAC address | Chosen for filters, which swap the addresses. It needs no table. |

The gateway answers the router's health probe itself. That models BFD, which does not depend on the filter's process. The judge is
therefore stricter than with simulated nodes: a killed process excuses no lost session, no latency and no SYN at a server.

## Whose CPU

On a veth the sender runs the receiver's path, so the gateway's CPU time would include the product's. The node's end therefore has NAPI
threads, whose clocks the runner reads. A qdisc on each end makes a full ring stop the sender, so a bundle of 700 packets does not
overflow the ring of 256. The tunnel socket then stands in for a card's ring. It could hold seconds of traffic, so the gateway drops
what has waited for 100 ms.

One run each, on EPYC VMs, with the release's binaries. 1.25 M SYN/s went to one filter, or to five servers.

| Layout | Filter: answered, M/s | Servers: answered, M/s | Remark |
|---|---|---|---|
| Threads on both ends, unpinned; 2 queues on the filter, 1 on a server | 1.12 | 0.78 | 7% of the filter's frames never reached the gateway |
| A thread on the node's end only, on one CPU with its gateway worker | 0.64 | 0.73 | None lost after the gateway |
| The same, with the thread in `SCHED_BATCH` | 0.64 | 0.77 | The guess that larger batches would help was wrong |
| Pinned; 4 queues on the filter, 2 on a server | 1.16 | 0.70 | One router reaches only one queue of a server |

Pinning was expected to save cache misses. It saved nothing: a frame costs about 3.7 us on a filter and 6 us on a server either way. It was
kept because it loses nothing. XDP returns a frame on the queue of the CPU that it runs on, so unpinned threads probably shared a ring.
The profile is flat. The filter's program takes 4% of that CPU and the gateway's code under 3%; the rest allocates, copies and frees the
veth's buffers. **The cores that this lab reports for a node are thus mostly the veth's**, and an upper bound for a real driver.

The routers now choose their source ports so that consecutive machines reach consecutive queues. One port for each queue on every
router would balance too, but multiplies the datagrams.

Four servers with 3 queues on 4 vCPUs, at 0.3 M SYN/s each; one run each, on partly different machines:

| Other programs | Handshake p99; p99.9, ms |
|---|---|
| Run anywhere | 179; 212 |
| The lab's own are kept off the queues' CPUs | 268; 1,090 |
| Also, the queues' threads have niceness -10 (chosen) | 95; 159 |

The network's own tunnel threads have that niceness. The likely cause is that they took a queue's CPU while its threads had less weight.

## A veth does not transmit while its CPU is busy

Linux repeats the SYN-ACKs of a flood's first SYNs 1, 3, 7 and 15 s later, about 21,000 on each server. Players repeated their SYNs
at exactly those times. A card empties its ring meanwhile, but a veth's ring is emptied by the sender's CPU, which was running the timers.
The burst went to every ring by its hash, so every CPU's XDP replies were dropped. The qdisc overflowed too, and Linux discards a half-open
connection whose SYN-ACK the qdisc refuses.

Servers with `--xdp` and 250,000 SYN/s each, one run each, with the server that keeps the handshakes of an onset:

| Transmit queue | qdisc, in packets | Players that repeated a SYN | Held completions that were reset |
|---|---|---|---|
| By hash; 4 servers | 1,000 | 26 of about 68,000 | 381 of 58,000 |
| One for each CPU; 4 servers | 1,000 each | 0 | 449 of 58,000 |
| By hash; 1 server | 32,767 | 146 of about 60,000 | 0 of 10,000 |
| One for each CPU; 1 server (chosen) | 32,767 each | 1 | 0 of 10,000 |

So the two changes are independent. The second is also a limit of a real host whose `pfifo_fast` overflows. Stock servers get the same link.

## The application

A process may have 20,000 descriptors here, and a server has 67,000 sessions. The runner starts enough single-threaded processes, which share
the port through `SO_REUSEPORT`. They count their accepts, so forged accepts are judged on stock Linux too. The kernel's `PassiveOpens` would
have included the server's self-test.

## The judge

- A criterion without a figure used to vanish. It now makes the run invalid. That exposed a test that set a limit on session latency in
  scenarios without sessions, and one that exempted every attempt.
- A failed run is invalid if over 10% of any machine's CPU time was stolen. A passed run stays passed, since its load was delivered.
  At first this covered every failure. On 96 rented VMs some machine always exceeds it, so nothing could fail there. A broken session, a
  half-accepted connection or a forged accept now fails the run regardless.
- That still left both controls at full size invalid, although most of their failures were on machines that lost no time. The judge now repeats the success
  ratios and the probes on the connections whose client, filter and server were all below 10%. If one still fails, so does the run.

## Every scenario on Linux nodes

Six scenarios had not passed at `--scale 0.002`, and three had not run. Now 21 of 23 pass, unchanged. Each ran at that scale with its 60 hosts, on 4 shared cores or
an idle 8-vCPU guest; `line-rate` and `scaling` ran at 0.0005, and `large-fleet` with its 600 hosts on four such guests.

| Scenario | Cause | Outcome |
|---|---|---|
| `filter-changes` | Linux forgot the handshakes of the flood's onset: 91 of 1,450. | Fixed in the server. |
| `kill-at-peak` | The machine was busy. | Passes. |
| `peak` | The gateways add 1.1 ms to the median, and shared cores took the p99 to 13 ms. | Passes on 8 idle vCPUs, narrowly: 4.0 to 4.9 ms in four runs, against 5. |
| `forged-completions` | Each server searched 130 forged ACKs a second, a rate that hardly falls with the scale. Sixty took up to 5.4 cores. | Fails on 4 cores, and passes on 8. |
| `difficult-handshakes` | Three causes, below. | Passes at 0.01 and 0.02, with one named exemption. |
| `overload`, `overload-recovery` | Below. | **A miss.** |

### Difficult handshakes

One late attempt in 1,142 was first taken for chance. Ten times the sample had 27 late of 11,531, and stock Linux had 57.

| Late | Cause | Change |
|---|---|---|
| 11 | The lab's clients negotiated SACK and sent no block, so Linux ignored their duplicate ACKs. Without timestamps its timeout is 3 s. | The clients send a block. None of 12,000 `windows` attempts was then late for this reason. |
| 13 | A forged half-open connection had the player's tuple. Linux answers only with a challenge ACK, whose rate limit the flood used up. | The server answers such a SYN with a cookie. First-SYN success rose from 98.4% to 99.8%. |
| 3 | An `mss_only` client lost the start of its response. It has no SACK, and its cookie gives no RTT sample, so Linux waits 3 s: 0.15% of that stack. | Named as not applicable. Linux's own cookies do the same. Such a client must still be admitted in time, and be answered. |

The control for that exemption, with 3 servers and 59,762 attempts, one run each: 11 of 2,642 exempt attempts were late on `--servers stock`, and 13 of 2,599 with syntick.
Stock Linux failed the scenario even so, with 13 half-accepted connections and 7 of 20 `drop_first_segment` probes answered. Syntick passed.

### Overload

The first runs found a fault in the filter's new controller: it ignored replies that take over 2 us, as they do here, and shed 8% at 1.5 times the capacity. That is fixed.
After it, with 4 servers at `--scale 0.04` on idle 8-vCPU guests, where the capacity was 0.38 to 0.58 M SYN/s:

| The filter's receive thread | Runs of `overload` | Without a packet dropped at the gateway | Passed |
|---|---|---|---|
| On any CPU | 2 | 0 | 0 |
| On one CPU, as the controller assumes (chosen) | 4 | 2 | 0 |
| Also polled every 50 or 100 us | 12 | 3 | 1 |

In most failed runs the filter shed 80 to 90% and was still saturated, at 0.6 to 0.8 M frames/s. So a shed frame cost 60 to 90% of an answered one, and no shedding can make room
for 1.5 times the capacity. In the best runs it cost about a quarter, and the filter answered 82 to 86% of its capacity. The likely cause is the copy of a buffer that another core allocated, whose
cost depends on where the hypervisor runs the two vCPUs. `overload-recovery` passed three runs with 4 servers, and failed one with 60 on a session p99 of 124 ms.

A lower multiple or an exemption would make these pass, and was rejected: the overload is what they judge. `bench/run veth` avoids the copy by relaying each
frame through XDP on the sender's core. The gateway could do the same, which was not tried.
