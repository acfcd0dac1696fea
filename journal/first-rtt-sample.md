# The first RTT sample, and cookie revision 3

## Problem

Linux takes a cookie connection's first RTT sample from the timestamp echo, and our TSval was a hash with no time in it. The server
claimed 100 ms. BBR keeps its first sample as the minimum RTT for 10 s and limits its window to 2.9 times the bandwidth-delay product,
so on a 300 ms path the window never grew: 3 MB took 11 s, and 2.7 s with Linux's cookies.

## Options

| Option | 3 MB over 300 ms | Lost first reply at 30 ms (Linux: 0.30 to 0.33 s) |
|---|---|---|
| 100 ms, as released | 11 s | 0.38 s |
| A larger constant R | Full speed needs R above 200 ms (calculated) | 60 ms + 3 R (calculated) |
| No sample, for all listeners or for BBR's | 2.7 s | 1.08 s |
| **The measured RTT** | 2.7 s | 0.38 to 0.40 s |

The figures without a sample are from the [spliced handshake's](spliced-handshake.md) prototype. Wrong guess: that "no sample for BBR
listeners" would do, because few hosts run BBR. It is the default on the development machines, and a route or an application can select it
after the listener has been inspected.

I looked for a way to give the retransmission timer a sample that BBR does not see. Both come from one call during the handshake. Only the
TCP metrics cache separates them, and nothing but a closed connection can write to it.

Where to get the RTT, all argued:

| Source | Verdict |
|---|---|
| A keepalive before the connection opens | Adds an RTT to every cookie connection. |
| A table of RTTs by prefix | Nothing for the first client of a prefix, and a write for established packets. |
| The issuer's clock, in TSval | Clocks may differ by 5 s, and the SYN path would have to read one. |
| The client's TSval, in redundant values of the MSS field | Old servers would accept it. But two replies to one SYN would differ by multiples of 2^21 ms, and a stack that takes its PAWS reference from the duplicate would hang. |
| **The client's TSval, in the timestamp's tag** | Chosen. Two replies differ by less than 2 s, so such a stack recovers. |

Five bits hold steps of 64 ms, and a sixth tells the revision from earlier ones. The estimate is clamped to 100 to 1,000 ms, so a client with
slow ticks fares as before, and one with microsecond ticks gets at worst a first timeout of 3 s, which is Linux's without a sample.

## Costs

- A revision 2 server refuses these cookies from clients with timestamps. Servers upgrade first and downgrade last.
- The timestamp's tag rejects a chance match 33 times less often. The forgery bound never counted on it, since a forger omits the option.
- The estimate is the RTT between the client and the issuer. If a filter is much closer to the client than the server is, it is too low.
  The first reproduction had that shape by accident: it delayed only the server's packets, and still takes 10 s.

## The margin after a zero echo

After a zero echo the server starts from the latest TSval that it may have sent. The candidates spanned all but 32 s of half the timestamp
space, so in the worst case a first segment after 32 s failed the client's PAWS check. No choice by the server can improve on that while
every high bit is unknown. Revision 3 rounds the MSS down to an even number, so bit 21 is known and the margin is 2^21 ms, or 34 minutes.
An earlier revision's cookie with an odd MSS and a zero echo is now misjudged about once in 1,000; I know of no client that has both.

An immediate ACK, which moves the client's reference forward, would have needed no format change, but it can be lost.
