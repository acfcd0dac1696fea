# A restart with a full table of held completions hung a client that reuses a port

- **Found by** a model tester of the server's tables.
- **Symptom:** one service's stall fills the table, another service's clients reuse the ports of abandoned connections, and the process
  restarts during their probes. 20 of 20 clients that waited for a greeting hung; with a pause instead, none did. In the previous
  release they hang without the restart too.
- **Cause:** the [entries beyond the table](full-held-table-blocks-probes.md) were on the heap.
- **Fix:** they are in a second table, in the new map `overflow_shards`, so no layout changes.
- **Cost:** 12 MB of kernel memory.
- **Test:** `test_tuple_of_an_abandoned_connection_is_reused_with_a_full_table`.
