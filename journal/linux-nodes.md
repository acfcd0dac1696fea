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
