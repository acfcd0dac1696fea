# A later generation in `PATH.history` stopped the updates of a dead server

- **Found by** a model tester of the fleet fixes.
- **Symptom.** After the runbook's repair of a key mismatch, an emergency rotation left a dead server accepting 10 of 10 revoked cookies and no genuine one.
- **Cause.** `install-keyring` took every delivery below the history's highest generation for a late one.
- **Fix.** It skips the update only if a later keyring in the history shares a key with the delivery, and the delivery does not advance a valid source. An emergency
  keyring shares none. It never passes the fingerprints of later keyrings, so a late delivery cannot replace an emergency key.
- **Cost.** Two late deliveries in a row passed this check, until [a further fix](late-deliveries-revive-purged-key.md).
- **Failed attempt, undone** (1966d57). Other keys in the emergency keyring's own generation were taken for a fork, and replaced. A model tester of that fix
  deleted the source and delivered the first generation and an outdated master copy's emergency keyring: in 3 of 3 runs, the dead server then accepted only the
  outdated key. The fix also missed an emergency keyring that was the first delivery after the deletion.
- **Set aside.** Replacing every later keyring would let a late copy of a missed emergency rotation restore its revoked key:
  `test_late_deliveries_do_not_restore_a_revoked_key_after_a_repair`.
- **Widened** by `update-lease --if-behind`: steps of the forked rotation that are repeated after a reset now also take a dead server to such a key (2 of 2 runs).
- **Still open.** A stopped server that issues with a key that only the later generation has keeps its lease until the repair restarts it. For that lease, the
  emergency keyring looks like a late delivery of an earlier emergency rotation, which must not replace it.
- **Tests.** `test_install_keyring_revokes_a_key_after_a_key_mismatch_repair` and `test_late_deliveries_do_not_restore_a_revoked_key_of_a_dead_server`.
  `test_install_keyring_updates_a_dead_server_during_a_repair` has the expected failure.
