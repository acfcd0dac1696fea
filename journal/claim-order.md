# A total order on claims

**Problem.** Two servers can claim one tuple if a client reuses its port across a rehash. Tables compared the claims' times, converted from each publisher's clock and cut to seconds, so
two tables could disagree. The [first repair](session-directory.md#crossed-claims) had one claimant renew its claim in a later second, after a timer. That overwrote the time of opening,
so the renewal outranked a third, newer connection, which then hung when it moved (T14). It was found by reading. The model below later showed it and its relatives in 203 of 2,000 histories.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Report every claim on a tied tuple, and cancel the tie for a newer rival | Repairs this history. Agreement would still need a timer, a live process and a closed session's server. |
| A fleet-wide clock, with milliseconds in the entry | 18 bits of 4 ms cover 17 minutes, so an abandoned socket ties with any long session. It also needs a clock protocol. |
| A generation counter | Tables drop a closed entry at different times, so a new claim's generation 0 loses where the old entry remains. |
| Keep converted times, and renew at once with a time in the future | The conversion's error has one sign, so two servers can both decline to renew, and tables stay crossed. |
| **Send a rank that no reader converts, and keep the time of opening beside it** | Chosen. |

I had rejected Unix times before, because skew lets the closed connection win. The mistake was to ask one number for both agreement and truth.

- **Agreement** comes from the rank and the server's id alone. A table keeps the maximum, whatever the order of arrival, the clocks, or the state of the claimants.
- **Truth** is up to the claimants. An opening takes a rank above its table's entry. A server whose entry is displaced by a claim that opened earlier claims again, one higher. Converted
  times are only ever late, so at most one of two servers finds its own the later, and the raising ends.
- **A listing repairs the rest.** A socket that still exists, and whose entry is closed or missing, is claimed again. That decides openings within the conversion's error.
- **A restarted process** has no rival's time. It outranks entries up to 10 s above its own rank, and a later rival answers. Conntrack has no time at all. Such a flow counted as
  just opened, so a restart let an abandoned one take a live session's tuple. It now precedes every rival.
- **A wrong winner must not reset.** Until the later server has answered, its rival's table may name the rival itself. The entry then has a flag, which holds back resets. It took one bit
  of the rank, which now saturates after 27 hours instead of 36.

A claim grows from 17 to 21 bytes. The tie breaker, its four timers and the linear search of closed sessions are gone.

## The model

tests/directory/claim_order_test.cpp runs the real table and `LocalSessions` on four servers, with two to six openings 1 ms to 4 s apart, abandoned sockets, clocks up to 5 s apart,
feeds that pause for up to 25 s, and restarts. Every table must name one server, the last one wherever the order can be known, and the claims must cease. It passed its 2,000 seeds
at the first run. It does not model a snapshot's marking, or expiry.
