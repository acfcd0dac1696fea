# One service's stall hung another's clients

- **Found by** a model tester of the server's tables.
- **Symptom:** with 17,000 completions held for one port, another port's clients with a late key hung. With 34,000, so did those that met a SYN rate limit.
- **Cause:** each reason's quota was compared with the size of the whole table.
- **Fix:** beyond that limit, each reason but a full accept queue has 16,384 entries in the process's memory, as probes had. Counting the table's entries
  by reason instead would let forged ACKs and banned clients take the room of clients that wait for the application.
- **Cost:** a restart loses those entries. They count towards the submission rate, so they can lengthen the retry interval.
- **Test:** `FullTableStillHoldsForAFirewallAndALateKey`.
