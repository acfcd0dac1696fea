# A second `watch` stopped working silently, and published a revoked key

- **Found by** a model tester of the key commands.
- **Symptom.** After a rotation on another machine, `watch` authenticated no node, and reported nothing. After a reboot of all nodes it
  published its revoked key to them.
- **Cause.** It judged its master copy by the present poll alone, in which no node had a keyring.
- **Fix.** It remembers each node's last keyring, across reloads too. While one supersedes the master copy, it logs an error, exports
  `syntick_watch_probes_available 0` and publishes nothing.
- **Cost.** A node that reported a later generation and then left the inventory blocks deliveries until `watch` restarts.
- **Not covered.** It cannot eject or deliver without the current master copy. A `watch` that starts while no node has a keyring has
  no evidence of a later generation; that would need a record on disk.
- **Test.** `tests/system/test_outdated_master_copy.py`.
