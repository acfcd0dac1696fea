# Open: under a heavy ACK flood, a lost session may get no reset

A model review of the manual's limits found it.

**Cause.** Beyond its search budget, a server resets a segment only once it recognizes a retransmission, and a flood evicts those records
([dead-session-search.md](../dead-session-search.md)).

**No fix is possible with bounded memory.** A reset at once would half-accept each new client whose second segment overtakes its first. A larger table only
raises the rate that it takes.

The same happens without a flood while the process is down, if two lost connections share an entry and retransmit in turn: about 1 in 500 of 16,000.
A set-associative table would end that case, but not the flood's. It was not built.

**Test.** `test_every_lost_connection_is_reset_at_its_third_transmission` is an expected failure. It uses those collisions, because a flood needs millions
of forged ACKs between two retransmissions.
