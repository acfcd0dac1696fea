# One arbiter for each handshake

**Problem.** A claim reaches the peers up to 120 ms after its connection has opened, and not at all while either process is down. In that window a second
server accepted the same cookie. Under a rehash every few seconds, 4 of 49,571 connections were opened twice by two bare ACKs, and their clients read both
servers' bytes. With processes killed and links cut, 20 of 15,517 requests were served twice. The [directory](session-directory.md) had left both open.

Two servers that get the same ACK at the same moment can exclude each other only if at least one waits for a message, and the packet must tell which.

## Options

| Option | Why not |
|---|---|
| Hold every bare ACK for the feeds | Waiting for one round only moves the window, because two holders then open together. Publishing an intent first needs two rounds, about 240 ms for every connection. Does nothing while a process is down. |
| The server with the half-open socket opens at once, and only others wait | I first took this for the cheap fix. Behind a filter and under a flood no server has that socket, so every connection waits 240 ms exactly when the product is in use. |
| That server opens at once, and tells an arbiter | Unsound: another server may have been granted the handshake 50 ms before. Reserving at the SYN would repair that, and forward every forged SYN. |
| Feeds every 10 ms | A smaller window, for ten times the messages. |
| Settle a double claim afterwards | Linux queues the connection for `accept()` as it opens. The greeting has left before any message arrives. |
| **Every completion asks one arbiter, in BPF** | Chosen. One round trip between servers for each connection, and none for a forged packet. |

Only the last was built. It gives up a rule of the first design, that no handshake waits for a message unless its ACK was lost. P6 allows 1 s, an open session still
depends on nothing, and a wrong byte is worse than a round trip.

## How it works

- **The completion is the query.** tc cannot hold a packet, so the packet travels. The arbiter swaps the outer addresses in place, because Linux refuses to wrap an
  aggregate twice. The answer always returns to the asker: a loser that heard nothing would time out and open the connection.
- **Later segments follow it** for 100 ms. Otherwise the second segment of a large first request would find no socket, and cost a retransmission timeout.
- **The answer arrives again with its original interface and MAC addresses,** so rules and bound listeners see an ordinary connection as before.
- **Membership needs no agreement.** Each server has a random id, and takes the rendezvous hash over those that have not expired. Lists that differ by one server
  disagree on its share only. A silent server keeps its slots, so that a short fault moves none.
- **Data without a bare ACK still waits for the feeds.** Deleting that wait was tempting. But arbiters change when a server joins, which is also when routes change.
- **A query may be lost,** and a client that waits for a greeting never repeats its ACK. So the program queues a copy, without a wakeup, and the process injects the few that have
  not opened after 200 ms. The table of held completions was rejected for this: its intervals grow with its size, and diverge above 20,000 connections/s.
- **The copies outlive the process.** At first the ring was new at each start, and the process moved its records to memory: with 10% loss between servers and rolling
  restarts, 3 of about 560 clients that wait for a greeting hung. Now the next process takes the ring over, and a record leaves it only after its repeat. libbpf consumes
  whatever it shows, hence `RingCursor`. An inherited record first waits up to 0.5 s for the feeds, because its client may have opened elsewhere.
- **An aggregate keeps its encapsulation mark over a veth,** and `bpf_skb_change_tail` refuses it. So one that returned from its arbiter could not become the RST for its
  half-open socket, which paused the rewriting of SYN-ACKs for 60 s. The RST is now written over it, and IP trims the rest.
- **Every completion is asked about at least once.** In the first version the wait for the feeds could use up the timeout, and a test served 1 of 8 replays again.
- **The grant table** has 8-way buckets, in which concurrent insertions pick the same oldest slot, so one compare-and-swap decides. A BPF hash map would take eight times the memory.

## Cost

Three namespace servers on veth, on three cores of a busy machine, and 6,000 connections one after another. Two thirds had a remote arbiter. The time from `connect()` to `accept()`,
as the median of three alternating runs, rose from 31.3 µs (30.8 to 31.7) to 36.2 µs (35.7 to 39.5). That is the CPU time of both servers and the router. A real network adds its round trip,
which was not measured. The maps grew by 1.5 MiB, and halving the queue of openings took back 1.

With a copy of each ACK sent to a second server, 30 clients opened 60 connections before, and 30 after. With 10% loss each way and a rehash every 0.25 s on average, 3 of 18,568
clients timed out before and 0 of 19,221 after. That is one run each, and neither opened a connection twice, so it does not show the rare natural case.

Through rehashes on 16 servers with 20,000 sessions, the slowest new connection took about 230 ms with or without the arbiter (two runs each). **Under overload the tail seemed worse:**
with 60 servers and 40,000 sessions on the same three cores, it took 2.2 to 3.9 s in two runs against 0.4 to 0.7 s in one, and in an ACK flood 11 to 15 s against 4.4 s. No client
failed, no session was lost and none opened twice in either. A query's two extra packets meet the same full backlogs, which was my guess.

It was wrong. These are later runs of the same size, with the feeds' relays, against a build in which each server is its own arbiter. Each row is one fleet. Cells are the slowest new connection.

| | Steady | Rehashes | Rehash in an ACK flood |
|---|---|---|---|
| No arbiter | 0.11 s | 0.26 and 0.50 s | 2.7 s |
| Arbiter | 0.13 s | 0.38 and 0.45 s | 4.1 s |
| Arbiter, without the delay of the client's own timer | | 0.24 s | 0.46 s |

No backlog dropped a packet, every query was answered, and no client repeated a SYN or had a retransmission timeout. The cores had under 6% of idle time in the rehashes. The test's client sends a new
connection's request from a timer queue, which it shares with 10,000 sessions and serves 128 at a time, so the figure was mostly that queue's delay on a starved CPU. In the flood the daemons took
72% of the three cores, with or without arbiters, while they searched 62,000 forged ACKs for dead sessions. The earlier runs were not repeated on their own code, where the feeds cost twice as much.

## What else it closed

- A moved handshake whose ACK was lost needed its request to reach one server twice. The process's repeat now opens it from one copy.
- An ACK that had been held for a late key was submitted without any lookup, and opened a second connection however long the first had been claimed. Found while reading for this change.
- A client's RST was not recorded while its request awaited the feeds.
- [Keepalives after a lost ACK](bugs/keepalive-after-lost-completion.md) open the connection. The first attempt at that failed because a moved idle session looks the same; the
  directory tells them apart. Only a repeated keepalive counts, because a second offset would double a forger's chance for each packet.
- A reused tuple of a silent server. A bare ACK with a valid cookie now goes to the arbiter instead of that server. Data does not: a request that the silent server has served, and
  could not acknowledge, is exactly what its client retransmits.

## Repeating every completion that leaves

Two hangs remained for a client that waits for a greeting. Nobody repeated an ACK that was forwarded to a tuple's claimant (T15), or, as the new test showed, one that was handed off. And while the
process was down, answered queries filled the ring of repeats (T16).

| Option | Verdict |
|---|---|
| Ask the arbiter instead of forwarding a valid bare ACK | An idle moved session's ACK looks the same, and opens again once its arbiter has changed or forgotten it. |
| A receipt from the owner | A fifth kind of packet, and a clone for each. |
| Wait for the owner's claim | A reused tuple's entry does not change within a second. |
| A larger ring | Fills a little later. |
| **A hash map by tuple, from which the program removes what is settled** | Chosen, and the only one built. |

The client's next segment is the receipt: it has either acknowledged a greeting or sent a request, which it retransmits itself. An idle connection costs six repeats. They go on for 16 s only while a
feed is stale, which outlasts the detection of a silent owner, whose tuple then goes to the arbiter. I first let all go on that long. But an owner that had opened the connection and was cut off
10 s later could then have lost it to a repeat. `RingCursor` is gone. A forwarded bare ACK now costs a validation of its cookie, and any other forwarded segment one hash lookup.

**A handoff's repeat ends with its receiver's claim.** A cut of the peer link within 2 s of a handoff made the feed stale, so the repeats went on until the receiver was silent, and the sender opened
each connection again: 20 sockets for 10 idle clients. The claim is a receipt there, because the receiver had none before. On a reused tuple it had one, which leaves T17.

## Deferred accept

`TCP_DEFER_ACCEPT` ignored the bare ACK before the directory saw it. So the request was data without an ACK, and every connection waited for the feeds and its client's retransmission (p50 209 ms against 1 ms).

| Option | Verdict |
|---|---|
| A flag that lets the request skip the feeds | The handshake stays unclaimed while it is deferred, so only the arbiter excludes a second server. With 3 to 10% loss between servers, 6 of 6,513 such connections had opened twice. |
| **The bare ACK is arbitrated and claimed as any other, and then ignored** | Chosen, and the only one built. A request that moves follows the claim. It may still be handed off, if the listener has gone. |

Afterwards the p50 was 1 ms for 533 connections, and none of 2,479 opened twice with 10% loss and a rehash every 0.3 s. That is one run each, and too few to show that the rare case is gone.

## A marked aggregate behind a firewall

The encapsulation mark also keeps an aggregate from becoming the segments that netfilter must see. Its opening failed, and that blocked its client's retransmissions: 40 of 425 large requests hung with 10% loss
between servers on veths, and none once the sender segmented them. Never querying with an aggregate was rejected: every large first request that overtakes its answer would wait for a retransmission, also on real cards.
Instead a server with netfilter hooks drops a marked aggregate that would open a connection, and its process repeats it as a bare ACK. Then none of 482 hung, in one run.

## An idle session at a removal

`detach` cannot count a session that has been idle since its move. Two designs were weighed, and neither was built.

- Probe every session, so that its client's ACK shows the route. All servers would have to probe all 4 M sessions for one server's command, and a sleeping client answers none.
- Refuse until every session of the fleet has been heard since the first attempt. Some client is always gone without a FIN, so every removal would need `--force`, which also
  skips the count that does work.

## The faults in 0.4.0

| Fault | Effect |
|---|---|
| A query, its answer, or a forwarded or handed-off ACK is lost | The process repeats the completion six times in 2 s, and for 16 s while a feed is stale, unless the client sends more. Up to 16,384 wait, also for a restart. |
| The arbiter does not answer for 0.5 s | The server opens the connection within 1 s of the ACK. It skips that arbiter for 10 s at a time, and `status` names it. |
| The arbiter is silent | It is skipped until it returns or expires. |
