# A join after `--rebalance` reset silent sessions

- **Found by** a model tester of the routing fixes.
- **Symptom.** `--rebalance` logged "moved 0", and the next join reset 23 and 27 of 100 silent IPv6 sessions.
- **Cause.** It moved buckets between two members of one server. Their sessions stayed, but Linux counts a moved bucket as unused, and gives it to a joining server.
- **Fix.** It calls `mark_buckets_busy` before it releases the lock, and logs a failure.
- **Cost.** It holds the lock for 65,535 more route lookups for each address. A server that joins after a rebalance gets no unused bucket either.
- **Test.** `test_a_join_gets_no_bucket_that_a_rebalance_moved_within_a_server`.
