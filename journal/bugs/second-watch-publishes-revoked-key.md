# A second `watch` stopped working silently, and published a revoked key

- **Found by** a model tester of the key commands.
- **Symptom.** After a rotation on another machine, `watch` authenticated no node, and reported nothing. After a reboot of all nodes it
  published its revoked key to them.
- **Cause.** It judged its master copy by the present poll alone, in which no node had a keyring.
- **First fix, incomplete.** It remembered each node's last keyring in memory. A restart forgot that, and it still ejected nothing.
- **Fix.** `KeyringRecord` keeps the latest keyring that a node reported, without secrets, in `MASTER.seen`. While that supersedes the
  master copy, `watch` logs an error, exports `syntick_watch_probes_available 0` and publishes nothing. It ejects a filter by the
  unauthenticated replies, which gives a forger nothing new: a forged reply of the filter alone already ejects it. The record also lets a
  current `watch` replace a revoked key that all nodes got back. It is reset when most nodes hold the master copy again.
- **A twin.** `watch` published nothing while every node with the keyring had a failing source. A read error no longer counts there.
- **Cost.** One file, written once per generation.
- **No fix possible.** Without the secret, `watch` cannot deliver the keyring, probe, or authenticate a restoration. Nodes cannot hand it
  over under the old key, which may be the leaked one, so the publish command must reach the second machine.
  A restoration on unauthenticated replies would let whoever forges them insert a filter that resets every client.
- **A machine that was down** from the rotation until all nodes had lost their keyrings had no evidence of it. Nodes now report their
  [own record](clock-step-revives-key.md) until they have a keyring, and `watch` and `keys` compare the master copy with it.
- **Test.** `tests/system/test_outdated_master_copy.py`, `Watch.EjectsAHarmfulFilterWithAnOutdatedMasterCopy`,
  `test_keyring_is_delivered_while_every_source_fails`.
- **Expected failures.** `test_watch_with_an_outdated_master_copy_delivers_the_keyring`,
  `test_watch_with_an_outdated_master_copy_restores_a_healthy_filter`.
