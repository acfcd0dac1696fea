# A full table of held completions hung another service's clients

It was a known issue from a model tester. While one service's stall filled the table, a client that reused an abandoned connection's port
hung.

**Cause.** Its probe needed an entry, and was dropped silently without one.

**Fix.** Probes may take 16,384 further entries on the heap, beyond which the client is reset. Reserving part of the table would have
lowered its capacity.

**Cost.** Those entries [did not survive a restart](restart-with-full-held-table.md) at first.

**Tests.** `FullTableStillProbesAUsedTuple`.
