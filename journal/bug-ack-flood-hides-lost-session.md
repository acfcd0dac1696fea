# Open: under a heavy ACK flood, a lost session may get no reset

A model review of the manual's limits found it.

**Cause.** Beyond its search budget, a server resets a segment only once it recognizes a retransmission, and a flood evicts those records
([dead-session-search.md](dead-session-search.md)).

**No fix is possible with bounded memory.** A reset at once would half-accept each new client whose second segment overtakes its first. A larger table only
raises the rate that it takes.

**Test.** None: it needs millions of forged ACKs between two retransmissions.
