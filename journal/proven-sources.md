# Proven sources

## Problem

At ten times its reply cap, a filter that treats all SYNs alike lets a fifth of the players in, staggered or not. Something must
tell them from the flood, and nothing may be stored about an uncompleted handshake.

## Options

"Argued" means calculated, not built. The figures are from `tests/filter/reply_shares_test.cpp` unless they name the lab.

| Option | Result | Evidence |
|---|---|---|
| A sketch of recent SYNs, to prefer retransmissions | It is state for uncompleted handshakes, and an attacker sends each SYN twice | argued |
| A table of completed sources, each allowed 4 preferred SYNs per second | A carrier's NAT sends thousands. With the lab's Zipf distribution the busiest addresses would be shed like the flood | argued |
| The same, with completions refilling the allowance | One real bot then takes the whole preferred class | argued |
| Three classes: a source's first 4 SYNs in a second, its next 4,091, and all others | One flooding bot used its 4,095 in 20 ms, emptied the token bucket once a second, and so met the same retransmissions again: 99.85% | measured |
| **The same with periods of 134 ms: 1 SYN, 510 more, and all others** | Chosen. 100% at 2, 10 and 100 times the cap, and beside that bot | measured |

## Dividing the budget

Strict priority lets a flood from players' addresses lock everybody else out, and it also wastes replies: a share of 1 for some
admits fewer clients than a share of 0.5 for twice as many. The lower classes therefore keep 3/4 and 1/2 of an equal share.
The table predates [the half that unproven sources keep](bugs/proven-share-misdescribed.md) under a flood from proven addresses.

| Flood at 10 times the cap | Players within 3 s | Of random shedding's 21.4% |
|---|---|---|
| From players' addresses, as often as they connect | 22.2% | 1.03 |
| From all players' addresses, uniformly | 20.8% | 0.97 |
| From idle players' addresses | 21.1% | 0.98 |
| Alternating with random sources every 10 ms | 27.8% | 1.30 |

Wrong guess: that priority is harmless at twice the cap. In the lab, a tenth of the flood comes from the same 4,096 IPv6 /48s as
the players. As the table learnt them, success fell from 98% to 91%. Up to 2.2 times the cap, priority now applies only while
proven sources send at most three SYNs for each completion. Counting the completions of all sources for that still dipped to 94%.

In the lab the previous token bucket let 49% in at ten times the cap, not 21%. It answered the earliest SYNs of each batch, and
the likely cause is the order in which the lab's router sends players' and forged packets. Under a flood from players' addresses the
lab now measures 21%.

`reply-cap.toml` at full size answered all 483,634 attempts in each of three runs, 99.95% to 99.99% on the first SYN. On a host with a
load average of 40, four runs ranged from 60% to 100%: the filter's workers did not get their cores.

## The table

A bucket is one cache line of 16 entries, each an 18-bit fingerprint and a count. With 32 MiB, 4 M sources would lose 0.05% to full
buckets, half of what 99.9% allows, so it has 64 MiB. A completion moves its entry to the front, which needs no bits for age.
Random eviction would be simpler, but at 1,500 new sources per second a full table would lose 5% of the players who paused for
ten minutes.

A listed /24 or wider prefix goes into a bitmap instead: an ISP's /10 alone would be 4 M entries. A file of 4 M addresses delays the
start by 2.8 s on a busy host; it is parsed twice, since checking a configuration reads it too.

A lookup costs more than answering a bundled SYN, so priority applies to the caps, not to CPU overload. At first, a worker that was
short of CPU time skipped every lookup. At 100 times the cap, a brief backlog then cut the players' share from 1 to 0.01, and on a busy
host `reply-cap.toml` fell to 98.5% in its worst second. Such a worker now looks up the share of its SYNs that it has time for. A filter on standby sees no cookie, so it needs the file.

## Lookups for a CPU without time

Priority now applies to CPU overload too. Each bucket has a Bloom filter of 16 bits, with two bits for each entry, which an insertion recomputes.
The 2 MiB stay in the cache and the TLB, and with 4 M sources they rule out about five of six others (calculated). One bitmap for the whole table was
not built: it could never forget a source. With a full table of 16 M they rule out only a quarter, and a lookup is slow again.

`reply-cap.toml` used to list every player's prefix. It now learns them: in one run, all 211,178 attempts from addresses that had connected
before succeeded within 3 s, and 45% of the others.

## The file

A row's source is its one field that resembles an address, so the delimiter and the column need no setting. Rows without one are headers only
before the first data row, or if they repeat such a header. Two addresses in a row are refused, because either could be the client's.
Of 68 generated variants of two samples, none was misread. The refused ones had a data row without an address, or no address at all.

## One completion for each connection

A client's ACK and its first data both validate, which doubled the completion rate. Counting only segments without data would miss
clients that send both at once, and still count replays. A direct-mapped array of 2^18 recent cookies removes every kind of repeat;
at 30,000 connections per second, an entry survives for 9 s on average.
