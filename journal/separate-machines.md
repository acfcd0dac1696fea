# Separate machines

## Problem

On loopback a segmented send is never split, nothing is lost silently, and a dead filter answers with ICMP. The promises
had to be checked where none of that holds, and scaling measured where filters do not share a CPU.

## Setup

25 VMs on a software network with an MTU of 60,000 and a round trip of 3 ms: 8 filter machines (4 vCPUs, one worker), 4
server machines (4 vCPUs, 15 servers each), 12 load machines (8 vCPUs; one router, flood and client worker each), and one
for a real Linux client. The network's own tunnels run on the VMs' CPUs. An earlier bare echo there had reached 0.04 M
packets/s at one packet per datagram, so all runs are bundled: up to 700 packets in a datagram of up to 56,000 bytes, and 1
or 2 datagrams per send. Each machine's share was started by `lab/run --inventory`.

## Scaling

One run, 8 s per step, offering 4 M SYN/s for each inserted filter.

| Filters | Answered by filters, M/s | Per filter, against one | Counted at the receivers, M/s |
|---|---|---|---|
| 1 | 3.97 | 100% | 2.86 |
| 2 | 7.91 | 100% | 6.86 |
| 4 | 16.0 | 101% | 15.3 |
| 8 | 31.5 | 99% | 30.9 |

The network is the limit, not the filter, which used under half a core. At this rate the network lost replies, most of all
for the first filter's machine, and only 95.7% of players were answered within 3 s. No session broke and nothing was
half-accepted. A filter sheds from its own queue and cannot see a loss beyond it; `max_reply_rate` is the setting for that.

## Faults

`lab/scenarios/machines.toml`: 10 M SYN/s, 30,000 connections/s, 200,000 sessions and a rotation. A Linux client behind a
router's TUN device held 32 connections throughout and verified every 4 KiB response.

| Run | Faults | Answered within 3 s | First SYN | p99; p99.9 net of RTT | Broken; half-accepted | Linux client |
|---|---|---|---|---|---|---|
| 1 | The scenario's own: a partition at the routers, and SIGKILL | all 901,632 | 99.92% | 66; 122 ms | 0; 0 | 2,207 exchanges, slowest 50 ms |
| 2 | Also a real partition for 9 s across the activation, and a filter machine destroyed | all 901,632 | 99.86% | 82; 1,016 ms | 0; 0 | its output was not kept |
| 3 | The same, repeated for that output | all 901,632 | 99.87% | 53; 1,015 ms | 0; 0 | 2,317 exchanges, slowest 304 ms |

All 12,000 held completions were accepted in each run. The p99.9 of one second is the SYN retransmission of players whose
filter had just fallen silent. Most of the p99 is the software network.

The judge's verdict on runs 2 and 3 is "failed", on one check: 32 accepts that no generated client explains. They are the
Linux client's 32 connections, of which the judge knew nothing (`pass.external_connections` now declares them). Run 1 has the same count, and is also marked invalid
because the Linux client's machine started its idle runner after the filter had been killed.

## Repeated with the faster router and generators

The same setup and scenarios, at commit d4dd1a9, with one datagram per send. The order was run 4,
scaling run A, scaling run B, run 5. After A, two load machines were replaced, because their hosts had stolen more CPU time
from them than they had used. Runs 4 and 5 set `pass.external_connections=32`. The Linux client, half IPv4 and half IPv6, sat in
a namespace whose only link was a router's TUN device.

| Run | Faults | Verdict | Answered within 3 s | First SYN | p99; p99.9 net of RTT | Linux client |
|---|---|---|---|---|---|---|
| 4 | The scenario's own | Passed | 99.97% of 902,480 | 99.58% | 577; 1,520 ms | 9,898 exchanges, slowest 44 ms |
| 5 | Also a real partition from 6.7 s to 15.2 s, and a filter machine destroyed at 19.1 s | Passed | all 902,480 | 99.87% | 37; 1,011 ms | 9,741 exchanges, slowest 227 ms |

In both, nothing was broken, half-accepted or counted as forged, and all 12,000 held completions were accepted. In run 5 the
routers removed the cut-off filter at 6.84 to 6.91 s and the destroyed one at 19.28 to 19.33 s, before the scenario's own events.
Its SYN retransmissions fall in those two seconds. Run 4's tail is the two starved machines: the p99 wait for a SYN-ACK was 309 and
1,218 ms there, and 11 to 29 ms on the other ten.

| Filters | Answered by filters, M/s: A; B | Per filter, against one | Counted at the receivers, M/s |
|---|---|---|---|
| 1 | 3.86; 3.96 | 100% | 3.46; 2.49 |
| 2 | 7.56; 7.98 | 98%; 101% | 7.15; 5.64 |
| 4 | 14.9; 15.7 | 96%; 99% | 13.3; 13.8 |
| 8 | 29.3; 31.4 | 95%; 99% | 26.4; 30.1 |

The judge fails both scaling runs: 94.3% and 90.7% of 96,545 players were answered within 3 s, and 1 and 4 were half-accepted.
The guess that replacing the two machines would end the loss was wrong: in B it moved to the first filters' replies.

- Of the packets that the routers sent to filters, 16% and 13% never came back; in B's first seconds half of the players' SYNs
  got no answer. The filters shed only 0.04% and 0.15% of them. No router and no guest's UDP socket counted a drop, so the
  rest were lost between the guests.
- All five half-accepted connections completed in the first 12 s, sent 8 to 10 segments, and got neither an ACK nor a reset.
  The servers' accepts are short by exactly those five. The likely cause is that every retransmission of the first segment was
  lost, which at these loss rates is expected a few times in a run. No capture was taken to prove it. A stateless handshake
  cannot prevent this case, because only the client retransmits.

## 600 servers

On one machine `large-fleet.toml` failed at full size: 71.7% answered, with broken and half-accepted connections, although
all 200,000 held completions were accepted. The 600 server processes had ten cores, shared with compilers, and the router
woke each every millisecond. [whole-system-speed.md](whole-system-speed.md) has the fixes.

The unchanged scenario, bundled, passed on 30 machines (10 of them with 60 servers each): 99.9988% of 4,253,832 attempts,
worst second 99.95%, nothing broken, and all 200,000 completions accepted after 120 s. The servers used 12.2 cores.

## Scaling that passes

The failed runs above lost most at the first filters, where all routers send to one machine. The guess was that the datagram rate did
it: 12 routers with rounds of 250 us send up to 48,000 datagrams/s, and the network echoed 40,000. `lab/scenarios/scaling.toml`
therefore has rounds of 4 ms. That was at best half of the cause: run C still lost packets in every step, and halving the rate ended it.
The long rounds were not tried alone at the old rate, or left out at the new one.

Each filter has a machine of 4 vCPUs, there are as many load machines (6 vCPUs), and 60 servers are on 10 machines (2 vCPUs). The players
are 10,000 connections/s and 50,000 sessions. A step lasts 6 s; the rates are of 4 s of it, counted at the receivers. Commit e6b31cf.

| Million SYN-ACKs/s with this many filters | 1 | 2 | 4 | 8 | 16 | 32 | 64 |
|---|---|---|---|---|---|---|---|
| C: 4.7 M SYN/s per filter | 4.22 | 9.08 | 18.4 | 36.6 | 74.2 | 133.6 | |
| D: 2.35 M, the same machines | 2.35 | 4.70 | 9.40 | 18.8 | 37.6 | 75.2 | |
| E: 2.35 M, with 64 more machines | 2.39 | 4.66 | 9.40 | 18.8 | 37.1 | 75.2 | 149.6 |

| Run | Verdict | Answered within 3 s | First SYN | Worst second | Lost between router and filter | Filter cores |
|---|---|---|---|---|---|---|
| C | Failed | 99.05% of 372,675 | 95.9% | 96.0% | 5.3%, of which 0.3% was shed | 16.2 |
| D | Passed | all 372,675 | 99.9987% | 100% | 0.004% | 11.7 |
| E | Passed | 99.9995% of 433,438 | 99.66% | 99.99% | 0.33%, of which 0.28% was shed | 25.8 |

Nothing was broken or half-accepted in any. Each is one run. Another attempt at E had no traffic, because its start time was too near.

- In C, six load machines lost 25 to 37% with one filter, half of that with two and a quarter with four: the loss was between them
  and the first filter's machine. In the last step 13 load machines lost 10 to 29%. The filters answered 148.7 M/s even so.
- This is scaling of an offered load that the network carries, not of the filters' capacity: a filter used 0.4 cores.
- E's p99 was 397 ms net of RTT, against 102 ms in D, and 1.0 to 1.4 s in its last four seconds. It has little margin.

## Real hosts over an overlay

The tunnel runs have simulated servers, and bundles. The goal was `syntick server`, the filter's XDP program and kernel clients on
separate machines, under 10 M single frames/s.

| Option | Outcome |
|---|---|
| The flood crosses the network, frame by frame | Not tried: at 40,000 packets/s per machine it needs 250 machines at each end. |
| The flood crosses in bundles and is unpacked at the filter | Not tried: it would measure the unpacker. |
| A flood source on each filter machine; everything else over VXLAN | Chosen. The flood shares the filter's queues with the clients. It does not move when its filter fails, so these runs say nothing about the survivors' extra load; the namespace lab does. |
| A router on each filter machine | Rejected: failover would bypass the examples' BIRD and BFD. |

On a filter machine the namespace lab's XDP router forwards the flood and its replies, and passes every other frame to a bridge with the
VXLAN device. The route to the service is only in the table that the flood's port uses; otherwise returned segments would loop.
`syntick keys rotate` and `syntick watch` run on the router machine. The others fetch the keyring from it and post their floods' counters,
so a partition blocks the keyring, and a destroyed machine's counters survive. The timeline is monotonic, because the real clocks are set.

One router machine (8 vCPUs), 6 machines of 10 servers (2 vCPUs) and 12 filter machines (8 vCPUs, 6 for the flood), Linux 7.3.
1,000 connections/s, a rate chosen for the network, since the router machine handles about 20 packets for each; no higher one was tried.
Runs 1 and 2 had the binaries of d2369d1, and run 3 those of e6b31cf.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Million SYN-ACKs/s; worst second after the loss | 15.5; 14.2 | 12.0; 11.0 | 12.0; 11.0 |
| The filter was cut off | for 17 s, during `stage` | for 10 s, just after it had fetched `activate` | for 10 s, and missed `activate` |
| The rotation took | 36 s | 19 s | 28 s |
| Slowest connection; slowest session request, ms: no fault | 230; 22 | 62; 33 | 75; 57 |
| Partition | 1,042; 218 | 1,036; 217 | 1,050; 37 |
| Clocks 5 s apart | 232; 83 | 95; 49 | 90; 43 |
| Clocks swapped by steps of 5 s, twice | 61; 47 | 36; 65 | 56; 67 |
| Machine destroyed | 1,044; 221 | 1,039; 69 | 1,048; 222 |
| Verdict | Invalid | Passed | Passed |

In all three, each of about 93,000 connections was answered within 3 s, no session broke, no reply to the flood was wrong, BFD went down
only for the two lost filters, and `watch` ejected nothing. A slowest connection of 1 s is one SYN retransmission: 7 to 14 connections
retransmitted in a phase with a lost filter. Run 1 is invalid because one source reached only 97.7% of its 1.3 M frames/s.

An attempt between runs 1 and 2 did not start: the old VXLAN device still existed, a minute after its run. The likely cause is that closed
sockets to the destroyed machine kept the router's namespace alive. The lab now deletes the device itself; after SIGKILL it can still linger.
