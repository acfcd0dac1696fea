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

## The first design

| Option | Served, against stock Linux |
|---|---|
| Cookies once congested; refuse first SYNs beyond a quarter of the queue, and answer repeated ones | 100% against 91.8% at 100,000 bots/s. But with a bots' RTT of 50 ms, 84.8% against 96.7% at a backlog of 511, and 89.3% against 99.6% if bots repeat their SYNs. |
| The same, with SYNs paced at the accept rate | Not built. It would end the overshoot of one RTT, but bots that repeat would still share a smaller capacity than Linux's as equals. |
| Drop every bare completion beyond a quarter of the queue | Would hang the clients of a service that speaks first. |
| That, unless a connection of the service has sent before it received in the last minute; then the first option | Built in 7a89beac, and removed. |

**Wrong guess:** that the cost for each connection had to fall to Linux's. It did not fall below 32 µs against 23. What counts is who gets the queue. The first trial also looked complete, because its bots had no RTT.

A congestion needs a full queue in two consecutive samples with 5,000 openings per second between them. A stalled application opens none, so it keeps the behaviour of stock Linux.

| Bots | Runs | Stock Linux: served | 7a89beac: served |
|---|---|---|---|
| 50,000/s | 3 | 100%, with 4 to 7% slow | 100%, none slow |
| 70,000/s, RTT 50 ms, repeating SYNs, backlog 511 | 3 | 94.3% (90.2 to 95.8) | 100%, none slow |
| About 100,000/s, RTT 50 ms | 1 | 88.8% | 100%, none slow |
| A service that greets, 300 attempts/s: 70,000/s, RTT 50 ms | 3 | 93.8% (93.8 to 94.2) | 99.8% (98.2 to 100) |
| The same at 60,000/s, repeating SYNs | 1 | 96.0% | **80.3%** |

## Why dropping had to go

**Wrong guess:** that a client either speaks at once or waits for a greeting. A pool's idle connection does neither, and nothing repeats its dropped completion. With 12,000 bots/s for 10 s and an application that accepts 7,000/s,
27 to 38 of 80 such clients timed out on their keepalives, or were reset when they spoke after their cookie's expiry. Stock Linux lost 0 to 5. And one bot that acknowledged an HTTP 408 counted as a greeted client.

An idle client looks like an idle bot. So if none is to be half-accepted, the server can answer no more SYNs than the application accepts. Stock Linux answers more, and that is its advantage for the other players.

The limits below are in eighths of the queue, for a repeated SYN, a new bare completion and a held one. A first SYN's is 2. Each figure is the share served within 3 s in **one run**, at a load average of 70 to 120.
The first two columns have 70,000 bots/s with an RTT of 50 ms, and a backlog of 511. In the second, the generator fell short: 57,000/s for stock Linux, 53,000/s for 6, 6, 4, and over 66,000/s for the others. The last has 12,000 bots/s with an RTT of 200 ms, that application, a backlog of 4,096, and 240 clients, two thirds of them idle.

| Option | Bots that send one SYN | That repeat it | That repeat it, 12,000/s | Verdict |
|---|---|---|---|---|
| Stock Linux | 96.3% | 90.7% | 98% | |
| No congestion mode | | | 91% | It accepted 39,000 more than the application could during the flood, so the holds would overflow in a longer one (calculated). At 70,000/s and a backlog of 4,096: 85.2%. |
| 6, 6, 4: the former mode for greetings | 88.8% | 75.2% | 92% | Its holds grew likewise, and repeated SYNs starve them. |
| 4, 6, 6 | 87.6% | 74.2% | | |
| **6, 7, 7** | 93.6% | 65.9% | 56% | Chosen. Held completions stop the SYNs, which bounds their number. |
| 6, 7, 7, and drop beyond one backlog of holds in 200 ms | 95.5% against 98.8% | 90.2% against 98.1% | | With repeats, it opened a fifth of the completions and stock Linux three fifths. It would also hang clients that wait for a greeting. |

## Results

One run each, at a backlog of 4,096.

| Bots | Stock Linux | syntick |
|---|---|---|
| 12,000/s: idle clients that failed, of 160 | 5 | 0, also with `peer` |
| 20,000/s, RTT 200 ms: the same | 3 | 0 |
| 12,000/s, RTT 200 ms, repeating SYNs: the same | 1 | 0, but the slowest took 11 s |
| 50,000/s: served | 100%, with 9% slow | 100%, with 38% slow |
| 70,000/s, RTT 50 ms, a service that greets | 96.5% | 99.8% |
| 70,000/s, RTT 50 ms | 99.1% | **96.1%** |
| The same, repeating SYNs | 98.4% | **61.8%** |

## Left

The last two rows are misses (G15), and under bots that repeat their SYNs this mode serves fewer players in time than no congestion mode. Nothing tells those bots from players, so both share the capacity, and holding lowers it.
Pacing the SYNs should recover the second last row. Otherwise only [limits for each source](source-connection-rate.md) help, as they do against bots that send data.
The players had no RTT, which favours stock Linux: their completion finds the room that their SYN found. No flood lasted over 10 s, and no run had a firewall or a filter in front.
