# Held completions: restarts, a deadline, and ACK floods

## Problem

- Held completions were in the process's heap. A restart during a stall left 51 of 60 clients without their greeting.
- A hold had no deadline, a full table dropped completions silently, and one lost submission ended a hold.
- The same thread ran dead-session searches as they came. 5 s into an ACK flood, 8,000 forged ACKs ended their wait for a key together,
  and their searches took the thread for 2 s. Reports about abandoned tuples then became too old and were discarded, which ended those
  holds too. With searches eight times as expensive, 8 of 10 such clients were not served within 30 s.

## Where to hold

| Option | Verdict |
|---|---|
| A file, written at SIGTERM | Loses everything at a crash. |
| A second ring buffer, which the process reads only when its head is due | No state in the process, but a lost submission loses the client, and duplicates multiply. |
| **An array in the map that outlives the process** | Chosen. The indexes are rebuilt at a start. A half-written entry is harmless, because each submission is validated again. |
| A delaying qdisc on a private device, through which the packet circulates | Would work with no process, but needs a device and a module that outlive it. Not built. |
| The program turns other clients' packets into submissions | Works only on a busy host, and taxes its packets. Not built. |

BPF timers cannot send packets. So with the process down, a client that waits for a greeting is served only when the process is back. With
Linux's own cookies it never is.

## The deadline

60 s is the least that Linux's cookies last, and close to the 63 s of its half-open connections. A shorter one would reset clients that stock
Linux serves. The refusal is recorded like an opened connection, so that a retransmission after a lost RST is reset too. The program sends the
RST itself, since a firewall that requires a SYN would drop the ACK before Linux could reset it.

A client that has sent data keeps an entry only for its deadline. The process reads the replay set to learn that it has been served. Holding
its payload too would serve it at the end of the stall instead of at its next retransmission. That was not built: stock Linux's SYN backoff is
as slow, and acknowledging a segment that is 12 s old would give the client an RTT sample of 12 s.

## Searches

Wrong guess: that a budget counted in hashes bounds the CPU. It does on the machine where it was measured, averaged over seconds. The budget still
decides which segments get a search, because the simulation needs that to be deterministic. The real server then queues them, runs one at a time
after all other work, and charges the thread's measured CPU time to a bucket of 15% of a core.

A segment that waits for a key is no longer submitted every 300 ms. The process has the keys, so three hashes replace a trip through the kernel:
for 8,000 forged ACKs, 27,000 trips per second (calculated). The program's limit on samples was for each CPU, so the process's load grew with
their number; there is now a common limit too.

## Floods that cost more than on stock Linux

Whatever the program passes costs its own work plus Linux's.

- An RST without a socket was always passed, in case its connection was about to exist. Above 1,000 per second and CPU it is now dropped.
  The abort mark precedes the lookup, so either the lookup finds the socket or the confirming copy finds the mark.
- Every copy of a repeated segment was a "third transmission", and was passed to be reset. Now one in 500 ms is, and at most 10,000 per
  second and CPU.

Microseconds of CPU per frame, over a veth whose receiver runs inline on one pinned core, less the cost of a frame that nobody handles. Medians
(ranges) of three alternated runs, five for RSTs, at a load average of 60, so only the ratios mean much. The process's CPU is extra: for the
repeated segments it fell from 4 to 7 µs per frame to 1.3 to 1.4.

| Flood | Stock Linux | Before | Now |
|---|---|---|---|
| RSTs | 2.1 (1.9 to 2.5) | 2.9 (2.5 to 3.0) | 1.2 (0.9 to 1.3) |
| Random ACKs | 8.3 (7.4 to 8.5) | 1.5 (1.1 to 1.5) | 1.9 (1.8 to 2.2) |
| 4,096 repeated segments | 7.4 (7.0 to 8.5) | 7.7 (7.4 to 8.3) | 2.4 (2.2 to 3.0) |
| One repeated segment | 7.2 (6.6 to 7.4) | 6.3 (6.1 to 7.3) | 1.6 (1.6 to 1.7) |
| SYN-ACKs | 7.4 (7.2 to 8.0) | 1.0 (1.0 to 1.2) | 1.4 (1.3 to 1.7) |

Wrong guess: that not passing an RST was enough. With a second socket lookup and conntrack's, it still cost 2.0 µs against Linux's 1.9.
Random ACKs and SYN-ACKs became 0.4 µs dearer over this and the firewall's changes; I did not find out which.

## Two hangs found on the way

- For wildcard listeners in an `SO_REUSEPORT` group, the program's lookup and TCP's select different members. When only TCP's was full, the
  failed open was taken for an instant reset, and 9 of 40 clients hung. Wrong guess: that BPF cannot index the group's array of sockets. I first
  held every failed open in a group, which let an application that resets at once accept a client twice. The program now reads each member's queue.
- A connection that the server aborts before it has sent data still acknowledges its cookie, so the search called its segments early, and a
  client that missed the RST hung. Timestamps had hidden that from the test, because the echo changes. Revision 3 accepts one changed echo in
  64, which exposed it. A hit for a retransmission now looks up its completion in the replay set.

## No limit resets a client

0.3.0 reset a bare completion that it could not hold, so that a client that waits for a greeting would not hang. But most clients send a request next, and
Linux would serve them. In a stall of 5 s at 7,000 connections/s, retransmitted requests used up the 20,000 deferrals per second, and 5% of the clients
were reset although the table had room (X5).

| Option | Result |
|---|---|
| A higher limit | Moves the stall at which it happens. |
| Defer no retransmission | The process needs them to see that a service is still overloaded. |
| Reset an unheld client if no data follows within seconds | That is another table, and Linux would serve that client too. Not built. |
| **Limit only repeats, keep half of the queue for first completions, and drop what has no room** | Chosen. |

The same reset was in three more places: a full table, a full table for a reused tuple, and a full conntrack table beside a full share for firewalls. A fourth was
indirect. When the search had no budget, the program reset any segment at its third transmission, also the keepalive of a held client. The set of deferred
completions now ignores the sequence number, so the program recognizes every segment of such a client.

The cost: beyond 65,536 held completions, a client that waits for a greeting hangs instead of being reset, as with Linux's own cookies.

## Requests that timed out after a stall (G7)

After that fix, up to 2% of 42,000 requests still met the clients' timeout of 8 s, and none with Linux's cookies. I expected a burst to find the accept queue full. It did not: `server_full` stood still
0.5 s after the stall, and every completion that reached the program was accepted.

The failed clients had connected in the stall's first 2 s, so their only chance was the retransmission after 6.8 s. They share one kernel, whose timer wheel fires such timers together, and
the burst overflows the filter's veth. The control with Linux's cookies had no filter in its path. On three shared cores, in the last two seconds of each run:

| Router's link to the filter | Frames that it dropped | Timeouts |
|---|---|---|
| As in the lab | 430, 634 | 178, 273 |
| With a queue of 10,000 frames towards the filter | 0, 0, and 886 on the way back | 0, 0, 788 |

A SYN would be repeated sooner, so a stateless handshake makes one loss dearer. Only holding the request's payload would avoid that. In one of eight runs 5 clients were reset at that retransmission, and I did not find out why.

A later attempt gave the control the same path: stock Linux with `tcp_syncookies=2`, behind a filter on standby. On four cores of a busy machine, two alternating runs each, of about 42,000 requests:

| Server | Frames that the router's link to the filter dropped | Timeouts | Resets |
|---|---|---|---|
| Stock Linux | 17,264; 18,646 | 0; 0 | 0 |
| syntick, with the filter answering | 10,424; 12,577 | 3,923; 3,573 | 0 |
| The same at 87755aca, afterwards | 12,891; 12,316 | 3,286; 2,944 | 0 |

So the link loses as much for stock Linux, and the difference is the timer. Linux drops the SYNs of a full queue, and a Linux client repeats those every second at first. The resets did not recur.

### The cause, by counters

Each namespace's link and TCP counters were then read every 20 ms. One run for each row, of about 42,000 requests, on four cores of a machine with a load average of 150:

| Server | Clients and link | Frames lost on the filter's link after the stall | Served after over 6 s | Timeouts |
|---|---|---|---|---|
| syntick, with the filter answering | As in the lab | 3,140 | 6,862 | 1,298 |
| The same | The clients' host paces at 100 Mbit/s | 1,097 | 7,857 | 341 |
| The same, two runs | That, and the router queues 10,000 frames | 82; 0 | 8,410; 7,816 | 0; 0 |
| Stock Linux | As in the lab | 13,788 | 839 | 0 |
| Stock Linux | The clients have `tcp_syn_linear_timeouts=0`, and so repeat a SYN after 1, 3 and 7 s | 4,399 | 6,004 | 2,915 |

- **Where:** only the veth between the router and the filter lost frames, mostly towards the filter. Its ring holds 256. No other link and no CPU backlog dropped any.
- **Why in bursts:** at 250 Hz, Linux's timer wheel rounds a timeout of 2 to 16 s to a multiple of 256 ms. One host therefore sends 256 ms of its clients' retransmissions at once. The counters showed
  up to 1,600 at 7.42, 7.67, 7.92 and 8.19 s after the stall began. Separate client hosts would not share those times.
- **Who:** every failed client had started 0.5 to 2 s into the stall. By the backoff, its retransmission after about 3.4 s still met the full queue or was lost, the one after 6.8 s was lost, and the next would come after 13 s.
- **Why not on stock Linux:** the SYN's linear timeouts give a client a chance every second. With exponential ones, stock Linux fails as often, in the same interval.

So the loss is the lab's, but the wait is the server's: it holds a completion without its payload, and a fifth of the requests need that last retransmission even on a link without loss.
The fix is to hold the payload, and deliver it when the queue has room. It was not built. It needs payloads in the upcall queue, whose room is reserved for first completions, and storage with a limit of its own.
The ACK would also echo a timestamp that is seconds old, and so inflate the client's RTO.

## Greeting clients that hung in an ACK flood

A tester saw 109 clients wait for a greeting for good, under 150,000 forged ACKs/s while a veth dropped frames. To see whether the server had lost them,
2,000 such clients connected during that flood, with and without slow frames that overflow the receiving CPU's backlog. One run each, on a busy machine:

| Server | Hung, no overflow | Hung, with overflow | Served; valid completions that the program saw |
|---|---|---|---|
| Linux with `tcp_syncookies=2` | 0 | 169 | 1,831 |
| syntick | 0 | 156 | 1,844; 1,844 |
| syntick with `--xdp` | 0 | 403 | 1,597; 1,597 |

Every completion that reached admission was served, so these clients' last ACKs were lost before it, as with Linux's own cookies (S10).

A second attempt reproduced the excess with XDP (G8). It sent 100,000 forged ACKs/s, and slow frames until the backlog dropped three quarters of a UDP stream. Hung clients of 2,000, over IPv4, two runs each:

| Server | Without XDP | With XDP on the veth |
|---|---|---|
| Linux with `tcp_syncookies=2`; its XDP program passes every frame | 92, 118 | 619, 441 |
| syntick | 86, 114 | 1,013, 1,086 |

Again every completion that reached the program opened its connection. So about half of the excess comes with any XDP program. The probable cause of the rest: a SYN that passes the backlog shows that it has room,
and the ACK follows within microseconds, whereas XDP answers a SYN whatever the backlog holds. I did not test that.

## A reset 0.2 ms early

One audit saw a held client reset after 59.9998 s, where the manual says 60. Its other resets came from 0.5 ms after that. The arrival time is rounded down to a millisecond, so the
deadline could be up to one early. The process now takes a held segment as due one millisecond later. The audit's limit is unchanged.

## The timers in 0.4.0

A client that waits for a greeting sends its completion only once. If its connection cannot open yet, the process *holds* the
completion and submits it again: every 300 ms for a full accept queue, and as often as a client would retransmit its SYN for a
firewall's drop. A completion that finds the CPU's backlog or conntrack's table full is held likewise.

The server holds no payload. A client that has sent data is served at its next retransmission, which may come 107 s after the first.

| After 60 s | Result |
|---|---|
| The accept queue is full, or the client has sent data and the queue was full in the last 2 s | Reset |
| The firewall still drops its SYN | Forgotten without a reply, or reset if conntrack's table is full |
| Otherwise | The connection opens |

No client is reset earlier.

A held completion stays valid when its slot or key expires, unless an emergency rotation revokes the key, or the process is down for over
two slots (140 s) or its key lease. It survives a restart of the process, and an outage of the network for 3 minutes. While the process is down,
nothing submits it.
