# Screening forged segments

**Problem.** A filter passed every ACK and RST, because a forged one looks like a segment of a session that is older than the filter. One server core loses
packets from 400,000 of them a second, so 40 M a second would need 100 cores. Attackers switch to such floods once cookies work.

## Designs without messages

These are a prototype's simulated figures: 100 M packets/s, 12 M sessions, 700 s. Cells are the percentages of forged segments passed and of sessions broken.

| | Cold filter, random flood | Players' addresses | Each sent twice | Imitated sessions, learned on standby |
|---|---|---|---|---|
| Learn flows from traffic | 0 / 62 | 0 / 62 | 0 / 62 | 100 / 0 |
| With a random budget of 0.9% | 0.9 / 56 | 0.9 / 57 | 1.3 / 56 | 100 / 0 |
| With proven sources | 0 / 0 | 40 / 17 | 0 / 0 | 100 / 0 |
| With a budget for retransmissions | 0.6 / 0 | 0.6 / 0 | 0.9 / 52 | 100 / 0 |
| Challenge each segment | 0 / 8.4 | 0 / 8.4 | 0 / 8.4 | 0 / 8.4 |
| Drop once, and pass the repeat | 0.7 / 0 | 0.7 / 0 | 50 / 0 | 100 / 0 |

Only *drop-once* broke no session. It needs 2 GiB, and delayed a session's first request by 289 ms on real Linux. In XDP it cost 452 to 644 ns a segment, which only
moves the work from the servers. Since the servers now [publish their sessions](session-directory.md), the filter reads those feeds instead. XDP would need the same
hashes and cache misses without lanes or prefetches, so I did not build it there.

## Ours beside drop-once

One program fed both the same IPv4 ACKs in memory, at 10 M/s on a simulated clock, with 12 M entries in our table. It ran 40 M segments of each flood, and 150 M of the last.

| Percentage passed | Ours | Drop-once |
|---|---|---|
| Random tuples | 0.0025 | 0.000 |
| Each sent twice | 0.0025 | 50.0 |
| 5,000 tuples, random numbers | 0.0025 | 0.000 |
| 5,000 tuples, one number random | 0.0030 | 5.9 |
| One tuple, which guessed 5 cookies | 0.0047 | 1.7 |
| Time for each ACK, with parsing and cookies | 49 ns (42 to 56) | 69 ns (64 to 75) |

These runs last 4 and 15 simulated seconds. Drop-once's history was nearly empty, and its leak from fixed tuples grows with time: the prototype's simulation reached 99.6%.

## What a session could lose, and the answer

| Case | Answer |
|---|---|
| The claim takes 120 ms | A table of recent handshakes admits a flow from its valid cookie on. |
| A passed SYN gets Linux's own number | It admits 30 segments within 128 KiB of its sequence number. Without both bounds, a forged SYN with a small MSS would admit a flood, or a spray of a player's ports would use up the 30. |
| That SYN bypassed the filter | The egress program announces each such SYN-ACK in the feed. Without that, all three tests of it hung (saved SYN, deferred accept, Fast Open). Fast Open hung once more, because its SYN-ACK leaves the entry that I took for proof of a rewrite. A claim would have let a forged SYN take a player's tuple from its server. |
| Two servers claim a tuple, and the winner closes | A server's table keeps one claim, which would remove the live session. A filter's keeps up to four owners. |
| A server reboots, and its clients need resets | An entry stays for 180 s after its *end*. My first plan left resets to the budget, in which a session has a chance of 1 in 256 for each retransmission. |
| The filter's list lacks a server | Feeds carry their server's list, and the filter reads all of them. Comparing a digest of the lists would have been as safe, but ends screening during every change of the fleet. |
| Only the filter is cut off from a server | The filter [expires nobody](#an-expired-server). |
| A cold directory makes all sessions look like a flood | Unknown segments count only once it has every snapshot. |

So no session depends on the budget. It began as 1 in 256. But a forged ACK that repeats costs its server a search of 0.45 ms, and 3,000 a second took 1.3 cores on 8 servers. It now
has a maximum of 250 a second.

## Stale feeds

The first rule was to pass everything while any feed is 1 s behind. I guessed that an overloaded server would still send its feed. In the first mixed flood with 60 servers, the daemons ran at the lowest
priority and starved, and the filter screened 0.08%: the flood kept the feeds late, and the late feeds let the flood through. A filter is inserted exactly when servers are overloaded, so that loop is real.

| Option | Verdict |
|---|---|
| Screen for a fixed time after the last checkpoint | An insertion that comes later never starts. |
| Screen for as long as the feed is stale | A session that opened through another path is lost. |
| Alternate screening and passing | Beside a dead daemon, such sessions stall again and again, and their backoff can miss each opening. |
| **One grace period of 10 s from the first drop, renewed by a current directory** | Chosen. A session stalls once, for at most 12.6 s at the minimum timeout, and it also bridges a server's restart. |

Active flows now move to the front of the recent handshakes, which otherwise lose a quarter of their entries in 10 s at 40,000 connections/s (calculated). **Not solved:** a daemon that stays down, or a
filter that starts while a server cannot send its snapshot, passes the whole flood.

## An expired server

At first a filter stopped needing a feed once every current server had expired its server, so that a dead one would not end screening. That was wrong. A server that has lost only its link
to the other nodes keeps its route. A filter that started then said `ready` and screened, without any of that server's sessions. I found no way to tell the two cases apart:

| Option | Verdict |
|---|---|
| Its last checkpoint says that it has no route | A drained server takes its route back when it hears no peer and has sessions. A server that dies in the path has sent no such checkpoint. |
| Every completion is claimed by a current feed, so none goes to that server | It takes about 20 completions for each server to be sure, and any lost one starts the count again. It is wrong behind a router that keeps old flows on a server and sends it no new ones. |
| Ask the router, or `watch` | Sound, but a filter has no view of the routes, and `watch` no authenticated way to tell it. This is the next step. |
| Drop-once meanwhile | A retransmission may be 120 s later, and a keepalive 75 s. At 40 M/s that is 4.8 billion tuples, so 128 MiB has a fifth of a bit for each (calculated). A history that forgets sooner ends idle sessions, and one that saturates passes the flood anyway. |
| **Need every listed server** | Chosen. The feeds' flag and the vote are gone. The price is that a dead server ends screening until it is removed from the lists, which `problems` says. |

## Keepalives after a lost completion

A client that waits for a greeting repeats no ACK. Its keepalives have the cookie, but the SYN's own sequence number, so they need another hash for each key. All 21 such clients hung behind a filter that screened.
A server needs two keepalives, and Linux sends nine. Once the filter has found one it admits the flow, so it must find one of eight.

| Option | Forged ACKs over memif, M/s | Against SYNs | Clients that hang (calculated) |
|---|---|---|---|
| No check | 9.9 (8.4 to 12.8) | 0.81 | All |
| Check one batch in eight | not built | | (7/8)^8, or 34%; 77% with three keepalives |
| Check one of the three keys | not built | | (2/3)^8, or 4%; 44% with three keepalives |
| Check every unknown segment | 8.7 (7.0 to 10.6) | 0.71 | None |
| **The same, unless a second full batch waits** | 10.5 (8.6 to 12.6) | 0.85 | None up to about 80% of the capacity, and all beyond the capacity |

These are medians of 15 alternating trials of 0.2 s, with one worker and 12 M sessions on a busy Xeon guest, so the first and last rows do not differ. The check uses time in which the worker would poll an empty ring, and a backlog ends it before
the ring overflows. A backlog of SYNs does not, because segments go first. A tunnel filter always checks.

The filter does not rewrite the keepalive, so the server still needs its repeat and a forger gains no guess there. A found keepalive admits 30 nearby segments, as a SYN does, which covers the 120 ms until the claim.

## Handshakes that no feed announces

The egress program sees no half-open socket on the SYN-ACK of Linux's own cookie, nor on one from a container. Announcing every SYN-ACK without a socket would put a flood's forged SYNs into the feeds, and the bounded queue would
lose the real ones just then. So those two cases remain open, with an expected failure each.

## A flood that guesses its cookie

A segment without timestamps validates about once in 2^25. With random tuples that only opens a false connection. With one fixed tuple, the flood is a session's after a few seconds.

| Option | Verdict |
|---|---|
| A packet rate for each tuple | It must be under 2,000/s to hold 99%, which a spray of one player's ports reaches. |
| Refuse cookies on a flooded tuple | The same spray then fails that player's completions. |
| Follow the numbers of every known flow | An idle session has shown none, so the flood would choose them. |
| **Follow them from the completion, while the tuple is flooded** | Chosen. The completion's numbers are right, and a session that is wrongly held passes again once it backs off below 64 segments a second. |

A bot with a real session can still flood that tuple. The limits per source bound only how many it opens.

## Speed

The floor is four SipHashes, one for the fingerprint and one for each live key, against a SYN's one. Medians of 11 to 15 alternating rounds on one core of a Xeon guest
that other work kept busy, with 12 M sessions in 256 MiB:

| Step | Forged IPv4 ACK in memory, ns | Over memif, M/s | Against SYNs |
|---|---|---|---|
| Validate and pass, without `peer` | 31 | 8.7 | 0.84 |
| Lanes, and three prefetched buckets | 60 (57 to 67) | 7.8 (7.0 to 8.2) | 0.78 |
| A summary in front of the table, a shorter path for one family, and the next batch's frames prefetched between the hashes | 48 (43 to 64) | 9.0 (8.6 to 9.3) | 0.90 |

A SYN took 19 ns in memory. I did not time the last row's three changes apart; the prefetch of frames does not apply in memory. Before them, 45% of the vector code's time was spent waiting for memory. Afterwards the hashes
have 42%, the summary 18%, the handshakes 8%, and the frames' prefetches 15%. The summary is a Bloom filter with one word for each bucket. Its words depend only on an entry's page and tag, so
the sweep can rebuild them, and no counters are needed.

The worker's SYN path has gained since. Nine later rounds gave 8.1 against 9.8 M/s, or 0.83, and three rounds of `bench/run dpdk` gave 0.88, 0.96 and 1.19. So a forged ACK still costs
a little more than a SYN, and I missed the aim of costing less.

A segment with IP options took 246 ns on the scalar path, and 83 ns once its headers were copied for the lanes.

## Overload

A card cannot tell a forged ACK from a session's, so both share a queue. One worker over memif, three trials of 0.5 s each; the cells are the shares of segments and of SYNs that it lost:

| Offered, M/s | One batch of each queue in turn | Up to 8 full batches of segments first |
|---|---|---|
| 3 SYNs and 2.4 ACKs | 0.1% or less; 0.3% or less | 0; 0.5% or less |
| 6 and 4.8 | 11 to 24%; 28 to 40% | 0 to 0.3%; 13 to 41% |
| 9 and 7.2 | 38 to 41%; 51 to 53% | 5 to 11%; 89 to 91% |
| 3 and 20 | 72 to 77%; 0 | 62 to 65%; 68 to 71% |

The second column is from before the summary, and from before other gains of the worker. I chose the third: a lost SYN costs one new client a second, whereas lost segments slow every session. The last row is its price.
There the ACKs alone exceed the capacity, and completions are lost with them whatever the SYNs get. The feeds arrive on the control queue.
