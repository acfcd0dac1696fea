# A server without its process accepted a purged key

- **Found by** a model review of weakened tests.
- **Symptom.** A server whose process died between `activate` and `retire` accepted the old key until its lease ended, by default after
  960 s. Without an inventory, `retire` and `purge` went on without it.
- **Cause.** `KeyringState::list_future_keys` leased a previous key that had no expiry for the whole lease.
- **Fix.** The lease ends such a key as if it were retired at the last renewal: after `validity_s` plus the skew. A running process keeps
  moving that end.
- **The first version was too early.** It counted from the renewal alone. Once nodes activated at the end of a slot, a model tester showed that
  a server killed just after `activate` refused their last cookies. The end now counts from the latest slot in which a node can activate. If
  `retire` runs without an inventory before that slot's end, the dead server keeps the key up to 77 s beyond the expiry.
- **Set aside.** Making the steps refuse without an inventory breaks the documented use with other tooling, and `--no-inventory` would
  keep the hole. A flag in the keyring that says whether the rotation is checked would be refused by older nodes.
- **Cost.** A dead server cannot tell a stalled rotation from a finished one. If `activate` has not reached some issuer by that end
  of the key, the server refuses that issuer's cookies. That takes two lasting faults, and `watch` repairs the second by
  delivering the keyring. This reverses the choice in [rotation.md](../rotation.md#a-node-without-its-process).
- **Second fix.** A process that died before `activate`, or before an emergency rotation, left the old key active for the whole lease. `install-keyring` now runs
  `syntick server update-lease`, which rewrites the lease of each server without a process from the delivered keyring. It matches the lease by
  the replaced file's fingerprints, because a refused configuration is a likely reason for the process's absence. It never extends the lease, and takes no lock, which would fail a concurrent start.
- **No fix possible with another delivery.** A BPF program can read no file or URL, and nodes exchange no messages. If nothing of syntick runs on the host, the
  program sees the same inputs with and without a rotation, and must accept the old key without one. The rest of this entry applies to that case.
- **Test.** `test_install_keyring_revokes_the_key_of_a_dead_server`, `test_install_keyring_takes_a_dead_server_through_a_rotation`,
  `test_purged_key_is_refused_when_the_process_was_killed_after_activate`, and the restored assertions of
  `test_old_key_ends_with_its_window_when_the_process_is_killed_during_a_rotation`.
- **Still open: the 77 s.** A later default expiry in `retire` would keep the key too long on every running node instead. Making `retire`
  wait for the slot's end needs the time of `activate`, which the keyring lacks, and would stall scripts that run the steps in a row.
- **Expected failures.** `test_dead_server_refuses_the_old_key_after_a_quick_rotation_without_an_inventory`,
  `test_old_key_is_accepted_in_a_stalled_rotation_when_the_process_was_killed`.
