# A server under a flood of completed handshakes

## Problem

Bots that complete handshakes and send nothing broke a server sooner with syntick than without it.

All figures are from one core with nginx, its receive path and syntick, on veth in a busy Xeon guest. A packet socket sent the bots, which reset after 100 ms, and at most about 100,000 SYN/s. Kernel sockets made 500
attempts per second for 2 to 3 s, without a round-trip time. *Served* means within 3 s.

| 50,000 bots/s, two runs | Connections opened per second | Served | µs for each at 20,000 bots/s |
|---|---|---|---|
| Stock Linux | 42,000; 44,500 | 100%; 100% | 28 |
| `auto` | 18,300; 20,300 | 93.6%; 97.8% | 38 |
| `always` | 30,500; 29,400 | 99.4%; 97.8% | 28 |

There were two causes. Bots look like no flood, so each handshake paid for [replacing its half-open socket](one-sequence-number.md). And a completion that meets a full queue is
[held](held-completions.md): the process took 14 to 19% of the core to resubmit bots, most of which had already gone. Stock Linux drops such an ACK for almost nothing, and a player's data then opens the connection.

## Options

| Option | Served, against stock Linux |
|---|---|
| Cookies once congested; refuse first SYNs beyond a quarter of the queue, and answer repeated ones | 100% against 91.8% at 100,000 bots/s. But with a bots' RTT of 50 ms, 84.8% against 96.7% at a backlog of 511, and 89.3% against 99.6% if bots repeat their SYNs. |
| The same, with SYNs paced at the accept rate | Not built. It would end the overshoot of one RTT, but bots that repeat would still share a smaller capacity than Linux's as equals. |
| Drop every bare completion beyond a quarter of the queue | Would hang the clients of a service that speaks first. |
| **That, unless a connection of the service has sent before it received in the last minute; then the first option** | Chosen. |

**Wrong guess:** that the cost for each connection had to fall to Linux's. It did not fall below 32 µs against 23. What counts is who gets the queue. The first trial also looked complete, because its bots had no RTT.

A congestion needs a full queue in two consecutive samples with 5,000 openings per second between them. A stalled application opens none, so it keeps the behaviour of stock Linux.

## Results

| Bots | Runs | Stock Linux: served | syntick: served |
|---|---|---|---|
| 50,000/s | 3 | 100%, with 4 to 7% slow | 100%, none slow |
| 70,000/s, RTT 50 ms, repeating SYNs, backlog 511 | 3 | 94.3% (90.2 to 95.8) | 100%, none slow |
| About 100,000/s, RTT 50 ms | 1 | 88.8% | 100%, none slow |
| A service that greets, 300 attempts/s: 70,000/s, RTT 50 ms | 3 | 93.8% (93.8 to 94.2) | 99.8% (98.2 to 100) |
| The same at 60,000/s, repeating SYNs | 1 | 96.0% | **80.3%** |

## Left

The last row is a miss. Nothing tells those bots from players, so both share the capacity, and holding lowers it. Dropping instead of holding would turn a real reconnect storm into hung clients.
Only [limits for each source](source-connection-rate.md) help there, as they do against bots that send data. No run had a firewall, `peer` or a filter in front.
