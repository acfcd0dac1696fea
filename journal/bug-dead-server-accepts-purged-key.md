# Open: a server without its process accepts a purged key

- **Found by** a model review of weakened tests.
- **Symptom.** A server whose process dies between `activate` and `retire` accepts the old key until its lease ends, by default after
  960 s. Without an inventory, `retire` and `purge` still exit with 0.
- **Cause.** `KeyringState::list_future_keys` leases a previous key that has no expiry for the whole lease.
- **Attempts.** None yet. Commit 839d50e removed a cap of one validity window, because nodes that have not activated in a stopped
  rotation still issue old cookies. The alternative is to make the steps refuse without an inventory unless `--no-inventory` is given.
- **Test.** `test_purged_key_is_refused_when_the_process_was_killed_after_activate`, expected to fail.
