# A later generation in `PATH.history` stopped the updates of a dead server

- **Found by** a model tester of the fleet fixes.
- **Symptom.** After the runbook's repair of a key mismatch, an emergency rotation left a dead server accepting 10 of 10 revoked cookies and no genuine one.
- **Cause.** `install-keyring` took every delivery below the history's highest generation for a late one.
- **Fix.** It skips the update only if a later keyring in the history shares a key with the delivery, and the delivery does not advance a valid source. An emergency
  keyring shares none. It passed no fingerprints of later keyrings, so a late delivery cannot replace an emergency key.
- **Cost.** Two late deliveries in a row passed this check, until [a further fix](bug-late-deliveries-revive-purged-key.md).
- **Second fix.** A stopped server that issued with a key that only the later generation had still kept its lease. If the history has other keys in the emergency
  keyring's own generation, those are a fork and no successor. So a new sole key that advances a valid source also replaces them, and the planned rotations that followed them.
  The cost: after a reset, an unseen emergency keyring from an outdated master copy does the same, and the dead server refuses the fleet's cookies.
- **Set aside.** Replacing every later keyring would let a late copy of a missed emergency rotation restore its revoked key:
  `test_late_deliveries_do_not_restore_a_revoked_key_after_a_repair`.
- **Still open.** The later key came by an emergency rotation in a still later generation, or the history lacks the forked generation. For that lease, the
  emergency keyring looks like a late delivery of an earlier emergency rotation, which must not replace it.
- **Tests.** `test_install_keyring_revokes_a_key_after_a_key_mismatch_repair` and `test_late_deliveries_do_not_restore_a_revoked_key_of_a_dead_server`.
  `test_install_keyring_updates_a_dead_server_during_a_repair` has the expected failure.
