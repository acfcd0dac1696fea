# Polling 600 nodes

`insert` must decide within 2 s, and rotation derives T from the clock offsets that a poll measures.

All figures: idle `syntick filter` processes on loopback, on 10 cores of a shared AMD EPYC machine with other load; median
(range). `python3 -m pytest -s -m slow tests/system/test_fleet_scale.py` repeats the first table.

## First version: every request at once, on one libcurl multi handle (commit "Add key rotation and the fleet commands")

| | 60 nodes | 600 nodes |
|---|---|---|
| One node, from start to ready | 24 ms (18 to 48) | 23 ms (14 to 117) |
| `insert --dry-run`, 5 runs | 46 ms (35 to 51) | 229 ms (142 to 281) |
| `status`, 5 runs; includes 250 ms between two samples | 295 ms (289 to 313) | 429 ms (416 to 465) |
| `rotate` with a 2 s window and 1 s skew, 3 runs | 6.2 s (6.1 to 6.4) | 7.0 s (6.8 to 7.3) |
| `rotate --emergency`, 3 runs | 1.07 s (1.05 to 1.10) | 1.27 s (1.25 to 1.32) |
| Largest error in a clock offset, 1 run | 3 ms | 69 ms |

Run time was the expected problem, and was not one: a rotation is its window plus up to 1 s a step for nodes to reread their
source. The worst gap was accuracy. All nodes shared one clock, yet offsets were up to 69 ms, because a reply waited while the
one thread handled hundreds of other connections. That error goes into T and into the clock margin.

## Starting 16 requests at a time

The next group starts after one pass over the sockets and a wait of at most 1 ms. A fixed limit on open requests was not built:
unreachable nodes would hold its slots for the whole timeout. Five alternating runs, at a busier time than the table above:

| | All at once | Groups of 16 |
|---|---|---|
| Largest offset error, 60 nodes | 12 ms (8 to 15) | 3 ms (3 to 7) |
| Largest offset error, 600 nodes | 73 ms (62 to 109) | 6 ms (5 to 8) |
| `insert --dry-run`, 60 nodes | 53 ms (35 to 61) | 62 ms (39 to 78) |
| `insert --dry-run`, 600 nodes | 310 ms (274 to 406) | 273 ms (216 to 362) |
| `status`, 60 nodes | 317 ms (304 to 324) | 302 ms (290 to 317) |
| `status`, 600 nodes | 563 ms (481 to 745) | 632 ms (507 to 664) |

The error fell twelvefold at 600 nodes; the run times' ranges overlap. With all 600 nodes paused, `insert` refuses after 1.68 s
(1.62 to 1.73, 3 runs).

## A silent node and the probes' timeout

With one withdrawn server powered off, `status` sometimes ended with "too few probes are known to have crossed" the healthy servers.
Every poll waited 1.5 s for the silent node, so the 5 s of probing held four polls, which is the least that a verdict needs. The time in
which `route_status_command` blocked counted too, and one lost poll was enough. The first guess, a race in the test, was wrong.

One run each, with three servers and a `sleep` before `route_status_command`: delays of 0 and 1 s were verified, after 7.6 and 7.2 s;
delays of 2 and 3 s were not.

Now the timeout starts once the routes are read, and a node that missed a poll gets 500 ms in the next, or twice the slowest reply's
time. The two changes were not measured separately. A timeout of 500 ms for every node, as in `insert`, was not built: `status` would
report a slow node as silent. `status --watch` keeps 1.5 s for every node, so that it finds a distant node that returns.

## Every finding in 0.4.0

`status` takes about a second, or up to 5 s of probing with 600 servers or a fault. A new port is probed only once the filters have it too.

| Finding | `status` | `insert` |
|---|---|---|
| No reply within 1.5 s, a wrong MAC, not ready, or another role than the inventory's | at risk | refuses |
| Another fleet, secret or fleet parameter, or a clock more than the skew from the others | at risk | refuses |
| A filter has a service that a server lacks, or a newer cookie revision | at risk | refuses |
| A filter's MTU is below both 1,500 and a server's | at risk | refuses |
| A filter would [screen](../docs/screening.md) a server's sessions, because it lacks that server's feed | at risk | refuses |
| Probes fail at a filter, or a server opens connections but none for a cookie | at risk | undoes |
| A control reaches another server than its probe, without `peer`; a server opens no connection for one of its services; probes are lost elsewhere (named `fleet`); a key kept past its expiry; more than 10% of SYNs shed | at risk | goes ahead |
| A server is draining, whatever else it reports, or withdrawn by the router while unready or silent, or idle because the router sends it next to nothing; more than 1% shed; other services than most nodes; one rotation step behind; a failing keyring source; controls that cross a filter; a standby filter that announces no route; a filter's incomplete directory, which suspends screening | warning | goes ahead |

Without `route_status_command`, a silent server counts as withdrawn if the other servers receive all probes; beyond about 60
servers that takes too long, so use `--exclude`. A filter outside the path does not count towards the share of players at risk. Its problems still make `status` exit with 1.

Checks all nodes first. Unless there is one server, or every server has each other's current feed, it then proves that the
insertion moves no flow: each new filter sends the router the SYNs of 32 probes' tuples for each address family, and they must reach the same
servers as the probes did. That takes about a second and diverts no player. `--dry-run` stops there.

It then runs the route command and probes for up to 5 s, from when this machine can send its first probe.
If the command fails, the router lacks a route, traffic bypasses a filter, a service address becomes unreachable
or cookies open no connections, it removes the filters that
it added, says why and exits with 1. If the probes prove neither success nor failure, it says that it could not verify, and exits with 0.
