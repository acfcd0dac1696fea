# A restart with a full table of held completions hangs a client that reuses a port

Open.

- **Found by** a model tester of the server's tables.
- **Symptom:** one service's stall fills the table, another service's clients reuse the ports of abandoned connections, and the process
  restarts during their probes. 20 of 20 clients that waited for a greeting hung; with a pause instead, none did. In the previous
  release they hang without the restart too.
- **Cause:** the [entries beyond the table](bug-full-held-table-blocks-probes.md) are on the heap.
- **Fix:** none was tried. Those entries need persistent storage of their own, which an upgrade of a running node must create.
- **Test:** `test_tuple_of_an_abandoned_connection_is_reused_with_a_full_table[restarts-filter]`, an expected failure.
