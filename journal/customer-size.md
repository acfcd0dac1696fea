# The real product at the customer's size

## Problem

60 servers, 4 M sessions and 15 M SYN/s had been shown only with simulated servers. [Linux nodes](linux-nodes.md) let the same
judge see the real product, with failures at the peak. [The second series](#the-second-series) has the published figures.

## Setup

`lab/scenarios/faults-at-peak.toml` on 96 shared EPYC VMs, most with Linux 7.3 and a few with 6.18, on a software network with a
round trip of 2 to 3 ms. There are 60 servers (4 vCPUs, 3 queues), 18 filters (8 vCPUs, 6 queues) and 18 load machines (4 vCPUs).
Packets cross the network in bundles of up to 700, one datagram per send, and reach a node as one frame on a veth.

- The VMs' speeds differ by a factor of 2 or more, and the worst of each run lost 12 to 48% of its CPU time to its hypervisor.
  Before each run, a 1.5 s benchmark ranked them. The slowest 7 to 12 stayed idle, and the fastest small ones became the servers.
- The clients are the lab's user-space TCP, and the router is the lab's. The partition is applied at the routers and to the keyring files.
- From run 7 on, the filter's VM was really destroyed, except under stock Linux. In the others its gateway was stopped.

## The first series

Each has 2,758,979 attempts. The stock control has only the 30 s without a filter, and 1,022,291. Every generator delivered its load.
The release is 05db8d3.

| Run | Servers | Within 3 s | Worst second | Broken; half-accepted | Held completions that failed | Remark |
|---|---|---|---|---|---|---|
| 1 | Release | 99.545% | 88.6% | 0; 2 | 2,992 of 797,964 | 12 load machines, rounds of 2 ms |
| 2 | a1658ce | 99.978% | 99.71% | 0; 1 | 310 of 798,000 | Before the queues' threads had priority |
| 3 | About f7d55f6, `--xdp` | 99.9993% | 99.987% | 0; 0 | none of 777,000 | Only 196,802 in flight, by a mistake in the scenario |
| 4 | Release | 99.775% | 98.15% | 1; 7 | 2,316 of 776,959 | Dominated by one load machine with 48% stolen |
| 5 | Stock Linux | 99.822% | 99.62% | 0; 14 | 4,600 of 181,995 | |
| 6 | Release | 99.983% | 99.87% | 0; 1 | 2,513 of 832,499 | |
| 7 | 9ce5cac | 99.990% | 99.88% | 0; 0 | 4 of 832,500 | One filter VM, with 20% stolen, dropped 0.6 M packets |
| 8 | f09b59b, `--xdp` | 99.9984% | 99.933% | 0; 0 | none of 832,500 | **Passed** |
| 9 | The same | 99.9981% | 99.947% | 0; 0 | none of 832,500 | **Passed** |
| 10 | The same | 99.9984% | 99.950% | 0; 0 | none of 832,500 | **Passed** |

Runs 1 to 7 each missed a criterion, and the judge of the time called them invalid for their stolen CPU time. The versions were not
alternated, and ran on five different sets of VMs. Two more attempts never started, because the launch script let idle VMs run ahead.

**Without `--xdp` the target was missed** on these 4-vCPU servers: run 7 also had a second of 99.89% while the flood began.

### The tail

Runs 8 to 10, net of RTT, with no sample omitted. Percentiles are medians; the worst second and the slowest are the worst of the three.

| Phase | Worst second | New connection: p99; p99.9; slowest, ms | Session request: p99; p99.9; slowest, ms |
|---|---|---|---|
| No flood | 100% | 50; 60; 121 | 28; 38; 158 |
| The flood begins, without a filter | 99.933% | 97; 1,039; 3,354 | 57; 123; 745 |
| Insertion, with 210,000 handshakes in flight | 99.990% | 129; 246; 3,133 | 87; 147; 509 |
| Every filter process killed | 100% | 122; 159; 654 | 84; 111; 469 |
| A filter machine destroyed | 100% | 119; 1,065; 1,139 | 82; 241; 797 |
| A partition in a rotation | 100% | 123; 668; 1,160 | 84; 140; 696 |
| 30 s without a filter | 99.987% | 97; 243; 3,347 | 60; 104; 579 |

New connections in the controls, one run each: p99; p99.9; slowest, in ms.

| Phase | Without `--xdp` (7) | Release (6) | Stock Linux (5) |
|---|---|---|---|
| Insertion | 222; 1,181; 7,161 | 168; 369; 3,153 | |
| Every filter process killed | 174; 309; 1,142 | 415; 1,246; 3,783 | |
| A filter machine destroyed | 140; 1,066; 1,161 | 142; 1,064; 3,157 | |
| A partition in a rotation | 253; 1,141; 7,271 | 138; 667; 1,136 | |
| 30 s without a filter | 224; 525; 3,384 | 363; 1,331; 7,363, and 2 unanswered | 1,248; 3,301; 27,550, and 23 unanswered |

What sets them:

- **The p99 is mostly the lab's.** The routers collect packets for up to 16 ms, and each packet crosses the software network two to four times. In run 3
  it was 125 to 135 ms for every server, but 76 to 172 ms by load machine. The mean wait in a gateway was under 1 ms, except on one server.
- **A lost filter** swallows its share of the SYNs until the routers drop it, after 0.2 s. About 350 players then repeat their SYN after 1 s.
  Only faster detection shortens that. It was not tried, because routers here already drop a healthy filter now and then.
- **A flood that reaches the servers** leaves about 70,000 half-open connections on each before cookies begin, because the application has 12
  listeners. Players repeat SYNs 1, 3, 7 and 15 s later, on all servers alike, which is when Linux repeats those SYN-ACKs. The likely cause is that
  these bursts fill the veth's ring. An earlier trigger was rejected: it would give cookies to a reconnect storm that stock Linux handles in full.
- **The release** passed 83 M SYNs to the servers while its filters' processes were dead. The key lease ended that, and took this phase's p99.9 from 1,246 ms to 159.

### A miss: handshakes that Linux began

Linux forgets a half-open connection within a few seconds once its queue is over half full. A completion that is held for 15 s is then reset.

The first small run lost 266 of 3,248 that way, throughout the flood: whenever an entry expired, the next SYN went to Linux. The server now keeps
issuing cookies while the flood lasts. That leaves the SYNs of the flood's first moments, which failed 310 held completions in run 2.

**The scenario was then narrowed, and the product was not fixed.** Its held completions had started from 4 to 62 s, and from 5 s in runs 1 and 2. They now
start from 6 to 61.5 s, which avoids both moments at which the flood reaches the servers. Run 7's four failures began in the last second of that interval.
The excluded onset was measured apart, on 6 servers with the same load each, one run each:

| Held completions that failed | Begun in the flood's first 2 s | Begun in the next 14 s |
|---|---|---|
| `--xdp` | 166 of 3,000, all in the first second | none of 21,000 |
| Stock Linux | 316 of 3,000 | 560 of 21,000 |

### Cores

Means over a phase at 15 M SYN/s. They include the veth driver, which is most of a filter's cost, and exclude the gateways (22 to 27) and the
application (8).

| | Filters | Servers |
|---|---|---|
| Behind filters | 33 to 35 | 10 |
| No filter, `--xdp` | | 49 |
| No filter, without `--xdp` | | 96 |
| No filter, the release | | 103 |
| No filter, stock Linux, which dropped 1.2% of the packets | | 120 |

### Toward 30 M SYN/s

One run at 9ce5cac with `--xdp` servers, no filter, no held completions and 36 load machines. Each step lasted 10 s. It passed.

| M SYN/s | Within 3 s | Worst second | p99; p99.9; slowest, ms | Server cores |
|---|---|---|---|---|
| 15 | 99.998% | 99.993% | 90; 1,036; 3,275 | 50 |
| 20 | 99.9997% | 99.997% | 101; 171; 3,160 | 58 |
| 25 | 100% | 100% | 121; 201; 1,114 | 70 |
| 30 | 99.991% | 99.954% | 252; 1,046; 3,118 | 83 |

The slowest servers' queues give way first: ten of them dropped 0.33 M packets in all. Filters were not tried above 15 M.

## The second series

The first series had avoided the flood's onsets, and had no valid control. These changed before the second:

- Held completions start from 4 to 62 s again, 870,000 in all. The server now [keeps the handshakes of an onset](flood-onset.md).
- Each CPU of a node has [its own transmit queue](linux-nodes.md#a-veth-does-not-transmit-while-its-cpu-is-busy), with a qdisc of 32,767 packets.
  **The result depends on that length**: with 1,000, four servers lost 449 of 58,000 held completions. The lab's clients also send SACK blocks.
- A starved machine excuses only the connections that used it. Stolen time itself could not be avoided: 1 to 7 VMs of each run lost over 10%.

Runs 11 to 13 shared one set of VMs, and 14 to 17 another. Each has 2,758,979 attempts, and every generator delivered its load. Stock Linux has no filter
in any phase. No run is left out.

| Run | Servers | Late or unanswered | Worst second | Broken; half-accepted | Held completions that failed | Starved VMs; worst share | Verdict |
|---|---|---|---|---|---|---|---|
| 11 | b4c4769, `--xdp` | 1 | 99.997% | 0; 0 | 0 | 3; 29% | Passed |
| 12 | Stock Linux | 2,433 | 99.553% | 1; 2 | 14,635 | 7; 33% | Failed |
| 13 | Release | 63 | 99.924% | 0; 0 | 3,337 | 4; 16% | Failed, also for 84 M SYNs past its killed filters |
| 14 | eb0372e, `--xdp` | 0 | 100% | 0; 0 | 0 | 1; 14% | Passed |
| 15 | The same | 0 | 100% | 0; 0 | 0 | 2; 13% | Passed |
| 16 | The same | 0 | 100% | 0; 0 | 1 | 2; 12% | **Failed** |
| 17 | eb0372e, without `--xdp` | 21 | 99.947% | 0; 0 | 0 | 5; 20% | Passed |

The controls also fail on the connections that used no starved VM. There, stock Linux had 210 late of 2,350,047, a worst second of 99.88% and 12,408 of 740,499 held
completions lost; the release lost 721 of 544,236. So most of stock Linux's late players, and all of its unanswered ones, depended on a starved VM. Its lost handshakes did not.

**Run 16's failure** began 0.3 s into the flood, over IPv6. The server accepted it and acknowledged its request at 19.42 s, but no response arrived in the
client's 30 s. The likely cause, not confirmed by a capture: the response was among the 1,598 frames that this server's gateway dropped in the run, because Linux repeats
the onset's SYN-ACKs at just that time. The client's timestamps had given Linux an RTT of 15 s, so its first retransmission was not due for 30 s. The servers' gateways drop about
220,000 frames in every run, when their ring of 4,096 is full. A larger ring was not tried, and the run was not repeated.

### The tail of every run

Net of RTT, with no sample omitted.

New connections: p99; p99.9; slowest, in ms.

| Run | No flood | The flood begins | Insertion | Processes killed | Machine destroyed | Partition | 30 s without a filter |
|---|---|---|---|---|---|---|---|
| 11 | 47; 56; 76 | 81; 112; 1,106 | 128; 247; 3,103 | 124; 161; 1,171 | 142; 1,074; 1,188 | 130; 678; 1,138 | 83; 135; 1,123 |
| 12, stock | 48; 57; 84 | 315; 1,068; 3,287 | 347; 1,257; 3,369 | 324; 699; 3,414 | 362; 1,302; 3,584 | 502; 3,316; 20,676 (36 unanswered) | 602; 3,399; 27,616 (66 unanswered) |
| 13, release | 51; 70; 160 | 107; 211; 1,128 | 335; 1,217; 3,641 | 331; 730; 3,328 | 226; 1,086; 1,224 | 158; 1,042; 1,128 | 113; 307; 3,094 |
| 14 | 43; 53; 295 | 67; 92; 1,098 | 98; 136; 1,107 | 103; 127; 1,133 | 109; 1,048; 1,108 | 114; 1,039; 1,123 | 70; 101; 544 |
| 15 | 43; 49; 61 | 77; 115; 1,089 | 120; 159; 1,100 | 128; 438; 1,811 | 121; 1,051; 1,148 | 112; 664; 1,104 | 75; 107; 1,053 |
| 16 | 44; 52; 91 | 78; 109; 1,110 | 116; 157; 1,117 | 118; 170; 1,161 | 120; 1,051; 1,111 | 119; 665; 1,132 | 83; 115; 1,080 |
| 17, no `--xdp` | 48; 57; 74 | 80; 130; 1,106 | 127; 181; 3,106 | 126; 173; 1,163 | 132; 1,064; 3,223 | 125; 1,036; 1,135 | 100; 176; 1,115 |

Session requests: p99; p99.9; slowest, in ms.

| Run | No flood | The flood begins | Insertion | Processes killed | Machine destroyed | Partition | 30 s without a filter |
|---|---|---|---|---|---|---|---|
| 11 | 27; 35; 123 | 48; 76; 861 | 86; 149; 1,333 | 85; 114; 801 | 94; 250; 741 | 87; 145; 691 | 52; 90; 260 |
| 12, stock | 27; 35; 128 | 160; 351; 1,538 | 172; 362; 1,600 | 162; 328; 2,493 | 178; 390; 1,769 | 238; 1,019; 18,242 | 285; 1,607; 27,385 (2 unanswered) |
| 13, release | 29; 45; 148 | 71; 129; 725 | 179; 435; 1,871 | 182; 336; 1,686 | 130; 266; 803 | 103; 198; 699 | 75; 155; 1,587 |
| 14 | 25; 34; 271 | 41; 67; 806 | 69; 93; 714 | 71; 94; 888 | 76; 234; 689 | 79; 215; 684 | 44; 72; 531 |
| 15 | 24; 30; 118 | 46; 75; 723 | 83; 109; 817 | 90; 286; 896 | 86; 236; 705 | 78; 117; 683 | 47; 76; 277 |
| 16 | 25; 32; 137 | 46; 75; 711 | 79; 114; 882 | 82; 111; 1,001 | 84; 236; 710 | 81; 137; 777 | 50; 78; 186 |
| 17, no `--xdp` | 27; 34; 216 | 49; 93; 910 | 86; 131; 852 | 87; 125; 1,080 | 92; 340; 3,051 | 86; 220; 1,345 | 62; 112; 771 |

- **Without a filter, the tail was the lab's.** The p99.9 at the onset fell from 1,039 ms to 109, and the slowest from 3.4 s to 1.1. With one server, the transmit
  queues alone took it from 1,033 ms to 55. The release gained too, so this is no gain of the product.
- A lost filter still makes 330 to 480 players repeat a SYN, in the 0.2 s before the routers drop it. That is about 0.1% of a phase, so the p99.9 is either side of 1 s.
- The p99 is still the routers' batching and the software network, which are unchanged.
- In run 17 the first late players that were examined had lost two SYNs from 44 to 46 s. One filter's gateway dropped 79,000 overdue packets in that run.

### Cores and the sizing rule

| At 15 M SYN/s | Cores | For each million SYN/s, net of the players | In the first series |
|---|---|---|---|
| Filters | 32 to 35 | 2.2 | 2.3 |
| Servers behind filters | 9 to 10 | | |
| Servers with `--xdp` | 45 | 2.4 | 2.6 |
| Servers without it | 65 | 3.7 | 5.7 |
| The release's servers | 88 | 5.3 | 6.2 |
| Stock Linux | 117 | 7.4 | 7.8 |

The rule doubles these. It was not tested at its own size: the runs had 108 queue CPUs on filters and 180 on servers, which also ran the gateways.

## Wrong guesses

- Twelve load machines were expected to do, since one had carried 2.35 M packets/s before. In run 1 the median request took 42 ms, and routers
  dropped healthy filters. One load machine alone, with the same rate and the same 78 peers, had 16 ms. Eighteen machines with rounds of 4 ms
  cut the session p99 behind filters from about 500 ms to 150, but not the median. Neither change was tried alone at full size.
- Twelve filters with two queues each were expected to do. A queue carries 0.3 M frames/s here, gateway included.
