# One sample ring for flood reports and captures

## Problem

After a flood, 0.3.0 left a log line with its kind and peak. A model operator's trial found no sources, no fingerprint and no sample: tcpdump on the filter captured
0 packets in 10 s of 250,000 SYN/s (a prototype's figure), because XDP answers before the tap. Whatever fills that gap runs in four packet paths, and may cost 2% of the filter's rate.

## Selecting packets

| Option | Result |
|---|---|
| Count prefixes and layouts for every packet | Not built: a cache miss for each packet, and still no capture. |
| The first frame of each kernel tick | Not built. It is free, but prefers packets that follow a gap, so players would outweigh a bursty flood. |
| Every Nth packet | Not built. N can share a period with the traffic, and a countdown that was set in a flood takes minutes to end after it. |
| **Add the golden ratio to a phase, and sample if phase x interval is below 2^32** | An addition and a multiplication. The same product picks the index within a batch. A server, which has no state of its own for it, takes a random phase. |

A node aims at about 1,000 samples/s, so it samples every packet while it is idle. A process that adapted the interval four times a second would leave
25 M packets writing to one ring at the onset of a flood of 100 M/s. So the writers double the interval themselves, every 64 records beyond a budget, and the process only renews
the budget and lowers the interval. An onset takes under 1,500 records, and without a process the sampling dies away.

The ring is a plain array that BPF and user space share, as the probe log is. A BPF ring buffer would have needed a second mechanism for the user-space filter, and a thread to drain it.

The server's XDP program must sample before its reply overwrites the frame, but the tc program samples what it passes. So it withdraws the record if its verdict is a pass.

## Cost

Three shared vCPUs of a busy Xeon guest, Linux 7.3, thread CPU time.

| Path | Method | Cost |
|---|---|---|
| User-space `Filter` | SYNs in memory, with and without the ring in 601 alternating rounds | Median ratio 1.003, 0.999 and 1.001 for batches of 32, 64 and 256; the quartiles are 3 to 5% away |
| The same | `sample_batch()` alone, three runs | 3.5 ns for each batch, and 66 ns for each record. That is 1.1% of a batch of 32 at 10 ns per SYN. |
| XDP filter | `BPF_PROG_TEST_RUN` of a dropped frame, both builds at once on one CPU, five pairs | 1.8 ns (0.9 to 6.5) for each frame: 0.3% of the 524 ns of a SYN on veth |

Running the two XDP builds one after the other showed nothing: the machine's noise was 20 ns. The server's cost was not measured; it is one random number and one map lookup.

## Who may read samples

Headers alone are sensitive: sequence numbers let a reader reset sessions, and an ACK carries a valid cookie. A MAC on the request would have needed a defence against replays, and would
leave the reply readable on the wire. Encrypting the reply needs neither. Payloads are cut on the node, so not even the keyring's holder gets them.

## Where reports live

On the nodes, a report would exist without `watch`, but a flood moves from the servers to the filters, each node sees a share, and only `watch` knows how the probes fared.
So `watch` builds them, and fetches samples from at most four nodes every 2 s. The stored line is the JSON that `floods` prints, and a restarted `watch` continues from its shares.

A fixed prefix length fails either way: /24 shows nothing of random sources, and /8 hides one bot. The report lists hierarchical heavy hitters.

The first end-to-end run said "in the path from the start" of a filter that `watch` had inserted a second late. A flood that only the sum over the servers shows is dated when it is named,
which was after the insertion. The report now dates the start by the SYN counts of the earlier polls, and counts the players from there, since the onset harms them most.

## How a report is computed

`watch` writes the reports every 2 s, in under 1 MiB, and a restarted `watch` continues the current one.

- Ports, sources and layouts come from samples of the flood's kinds and services, which include real players' packets of those kinds.
- A source is listed as an address, or as the longest prefix that has 5% of the flood: /24, /16 or /8, and /64, /48 or /32 for IPv6. Its share excludes the longer
  ones. Sources may be forged, and many equal /8s mean that they are.
- A layout is a SYN's TCP options in their order, with a number for an unknown one.
- A server that does not reply counts as an average one in the connection rates.
