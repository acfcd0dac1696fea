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
