# Resetting dead sessions within a CPU budget

## Problem

A segment without a connection or a valid cookie is either a new client's second segment, which must not be reset,
or comes from a player whose server rebooted, who must be. Telling them apart takes a search over the announced
window: 16,387 offsets under 3 keys, or 49,161 hashes. A forged ACK looks like the second kind and costs the whole
search.

One failed IPv4 search on one core of a shared AMD EPYC machine, three runs of 300 searches:

| Instruction set | Median | Range | With the machine at its busiest |
|---|---|---|---|
| AVX-512 | 79 µs | 78 to 79 | 125 µs |
| AVX2 | 205 µs | 198 to 205 | 293 µs |
| scalar | 917 µs | 857 to 920 | 845 µs |

A server that takes its share of 10 M forged ACKs/s, 167,000/s, would need 13 cores with AVX-512.

## The unit of the budget

Wrong guess: a search costs about 60 µs, so 4,000 searches per second are a quarter of a core. By the table they are
3.7 cores without vector instructions, and a rotation (6 keys) with a 64 KB window multiplies that by 8. The budget
is now counted in hashes, with a default for each instruction set: 160, 60 and 20 M/s, or 0.25 to 0.37 of a core.

Measuring CPU time would need no table, but the core has no clock, and the simulation must be deterministic.

## Who gets the budget

With one token bucket, a flood takes nearly all of it. A real client retransmits with the same tuple and
acknowledgement number and a random forgery does not, so 63/64 of the budget is reserved for segments found in a
direct-mapped table of fingerprints. The rest lets a quiet server reset at the first segment.

In memory, on a virtual clock: 40,000 dead sessions send their first segment within 15 s and retransmit after 200 ms,
doubling. The table shows the share reset within 30 s, with the AVX-512 budget. The runs are deterministic.

| Forged ACKs/s | One bucket | 2^17 fingerprints of 32 bits | 2^19 fingerprints of 16 bits |
|---|---|---|---|
| 0 | 100% | 100% | 100% |
| 167,000 | 12.2% | 94.1% | 99.7% |
| 1,000,000 | 2.3% | 25.5% | 87.3% |

The reservation also saves CPU: at 167,000/s there were 42,163 searches instead of 97,766. It costs 1 MiB, one hash
for each such segment, and one retransmission timeout before most resets when many sessions die at once.

That trial was too kind: its server was up for the first retransmissions, 200 ms apart. In the audit a server was down for
0.8 s under 167,000 forged ACKs/s, so it saw Linux clients only after gaps of 1.6 s and more, which 60% of the entries
survive at best. Three of nine sessions had no reset after 20 s. The table now has 2^23 entries, mapped on first use; 97%
then survive that gap (calculated).

A flood that repeats its segments defeats the reservation. The result is then the first column: late resets, at the
same bounded cost.

## A light ACK flood on many servers

The burst that lets 8,000 forgotten sessions queue at once also gave the first 7,000 forged ACKs of each server a search. That took 15% of a core for 20 s, or 9 cores on 60 servers.
A smaller burst for bare ACKs would have left greeting clients with an unknown cookie without a reset. So they keep their searches, but in a queue of their own that gets 2.5% of a core, which is about
what their steady budget costs. The first 200 are still searched at once.

That was still too much for the mixed flood: the 0.2% of it that has a player's tuple kept every server's queue full, and the servers' CPU rose by 2.9 cores against a limit of 2.
A genuine ACK gains nothing from those searches, because it waits behind 8,000 others. So 0470e0a7 gave them a tenth of that time beyond 1,024 queued bare ACKs, which saved about 0.6 cores.
**It was reverted.** The queue expires nothing, so the backlog of one short flood then lasted about 14 minutes instead of 100 s (calculated). 120 s after a flood, 0 of 5 lost sessions got a reset for
a single keepalive, against 5 of 5 without the change. A lower rate needs an expiry of old entries, which was not tried.

## The budgets and exceptions in 0.4.0

The process therefore searches: it tries every sequence offset in the window that the SYN-ACK announced, under every live key, and
resets only if none validates. It also resets once the retransmissions are 3.5 s apart, even a new client that has lost its first segment each time.
A connection that this server has just aborted needs no search. Searches get at most 15% of a core, and those for bare ACKs 2.5%. Under a heavy ACK flood only retransmitted data is searched at once.

When searches fall behind or the process is down, a segment is reset at its third transmission.

A bare ACK may also be a completion whose key has not reached this server yet, also on a tuple that is in use. It waits 5 s, unless the server has
answered a SYN itself in the last second, and has neither restarted nor opened a connection for a filter in the last 10 s. A bare ACK with a cookie that an emergency rotation
revoked in the last 200 s is reset, even in an ACK flood or on a tuple that is in use. One whose cookie expired in that time needs no search, so it is reset
up to 200 forged ACKs per second for each CPU. A stateful firewall may drop it first, as on stock Linux.

A segment of a dead session without timestamps matches the search by chance about once in 2,700. That session gets its
reset once its retransmissions are 3.5 s apart.

An RST for a `reject` rule, a closed port or a missing key is not remembered, because it may be lost. If the cause ends while the cookie is valid, a
retransmission opens the connection, and so does a late copy. As in any TCP service, a reset does not mean that the request was not served.
