# Open: a client connects although its server is full, closed, draining or bans it

A model review of the manual's limits found it. Stock Linux refuses such a client's SYN. Behind a filter its `connect()` succeeds, and it is then reset or gets no reply.

**Cause.** The filter answers from the SYN and the key alone.

**No fix is possible for a filter.** It would need each server's queue, listeners and rules, and the router's hash, and nodes must exchange no
messages. [Holding the completion](../held-completions.md) only delays the result by 60 s, and not at all once the table is full.

**Left to try.** A draining server could stop its own cookies, which helps only without a filter, and leaves a flood to its firewall.

**Test.** `test_client_is_served_or_refused_outright` is an expected failure for each of the four states.
