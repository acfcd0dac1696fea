# A server as its own filter

Without a filter, a server's core answered 1.6 times the SYNs of stock Linux. In a profile, most of a SYN's time is the socket buffer and the transmit path, which no tc program avoids.
The tc program has since got the bitmap and the listener sample too, and shedding has changed: see [the packet's cost](server-packet-cost.md).

## Design

- **XDP follows tc.** It is a second BPF object on the tc program's maps, with the same `decide_syn` and the filter's reply code. It reads frames only for 256 ticks after tc has seen a flood.
  The prototype's hint was per CPU, which cannot work with RPS, where tc runs elsewhere. XDP never renews the SYN hint, so Linux sends a reply about once a second and can notice a stale gateway.
- **The tuple bitmap.** In the prototype a socket lookup was half of a SYN's cost, and skipping all lookups made 114 of 120 Fast Open clients time out. A bitmap marks the tuples that may have a socket. It starts as all ones, so it needs no seeding.
  tc marks two generations, and the process rebuilds one from a socket dump: only during a flood, after 32,768 new marks, and in at most 2% of a core. Without the process it fills up, which only costs lookups.
  It never justifies a drop: an ACK or RST is dropped only after a real lookup.
- **Listeners** are looked up for one SYN in 32, and for every SYN shortly after any CPU has found one full.
- **Without the process,** the prototype stopped answering, since the gateway's MAC address might be stale. A SYN that comes from that address shows that it is not.
- **Linux 6.12** refused a call chain with 528 bytes of stack. I first blamed the general SYN path and moved it to the top level; the cause was the probe log below the lookup.

A wrong guess: when a test with one full `SO_REUSEPORT` listener hung 9 of 40 clients, I blamed the listener sample. It failed without XDP too, and only with wildcard listeners; the fix belonged in admission.

## Rates

`bench/run server --rounds 1 --seconds 1`, three runs on 32 virtual EPYC cores, one frame per packet on a veth. Medians and ranges of the ratio to Linux, per core:

| Flood | Previous release | tc | XDP |
|---|---|---|---|
| SYNs | 1.68 (1.60 to 1.77) | 1.79 (one run) | 5.69 (one run) |
| Random TCP options | | 1.59 (1.57 to 1.61) | 6.21 (5.07 to 8.41) |
| Payload | | 1.33 (1.06 to 2.73) | 7.69 (6.26 to 9.69) |
| IP options | 0.80 (0.68 to 1.12) | 1.64 (1.41 to 1.70) | 3.33 (3.15 to 5.34) |
| Forged ACKs | | 2.10 (1.91 to 3.35) | 3.39 (3.17 to 5.56) |
| Forged RSTs | 0.77 (0.76 to 0.81) | 1.06 (0.65 to 1.14) | 1.82 (1.71 to 1.98) |

The release's last two figures and XDP's last one come from an earlier version of the benchmark. Two of the three SYN runs ended in an error, probably because six generator cores could not exceed XDP's rate by 30%; the benchmark now uses up to ten.
The goals of 2.0 for tc and of 10, 3.5 and 3.5 for XDP are not shown. The changes were not measured one by one. In the prototype, naming the gateway gained a factor of 1.19, and the bitmap 1.5.
The filter's `CommonSyn` in tc (1.04) and a clock reading per tick (1.00) gained too little there to be built.

## Shedding

Beyond capacity, the receive ring drops completions as readily as SYNs. The filter's estimator assumes a CPU that does nothing else, so the server's process compares the interface's losses with the
busiest CPU's idle time ten times a second, and sets a rate for each CPU.

On a veth, a SYN that tc drops still costs about a third of an answered one, so shedding trades answers for fewer losses. The first version could shed 15 SYNs in 16. On a busy machine it cut the loss from 59% to 6%,
but answered 22% of the clients within 3 s, against 83% for the release under a somewhat smaller flood. The floor is now a quarter of the SYNs, which by the model keeps half of the capacity.
Its first controller started on one lossy interval and recovered by 2% per interval, the likely cause of XDP runs at 0.2 M SYN/s. It now needs two intervals, and accelerates.

With the present floor and the first controller, one core and 500 connections/s under 1.5 M SYN/s, three runs:

| | Answered within 3 s | Connected, then no response |
|---|---|---|
| Linux | 19 to 27% | 311 to 341 |
| tc | 36 to 53% | 51 to 84 |
| XDP | 100% | 0 |
