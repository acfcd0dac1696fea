# Two late deliveries revived a purged key in a dead server

- **Found by** a model tester of the routing fixes.
- **Symptom.** After a deletion of the source, late copies of `stage` and `activate` made a dead server accept 10 of 10 cookies of the purged key.
- **Cause.** The second delivery advanced the first, so `install-keyring` took it for a step after the repair of a key mismatch.
- **Fix.** It makes that exception only if no later keyring in `PATH.history` has the delivery's newest key. A rotation that starts after a repair has its own.
- **Cost.** If a node is reset to an earlier step of the same rotation, the repeated steps look like late deliveries. Its dead server got none below the latest
  in `PATH.history`, until [a further fix](reset-node-misses-repeated-steps.md).
- **Tests.** `test_late_deliveries_do_not_restore_a_retired_key_of_a_dead_server`. `test_install_keyring_rotates_a_dead_server_after_a_key_mismatch_repair` covers the exception.
