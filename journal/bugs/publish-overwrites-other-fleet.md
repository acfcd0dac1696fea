# Another fleet's master copy was published over the live keyring

- **Found by** model testers of the commands and of the fixes.
- **Symptom.** After the loss of the master copy, `keys init` and `keys publish` overwrote every source and exited with 0. A second `watch`
  that kept a replaced fleet's master copy delivered it to a rebooted server. `keys publish` of a backup delivered a revoked key if the other
  nodes took over 300 ms to reply.
- **Cause.** `publish` was exempt from the check of the fleet id, and polled as briefly as an emergency. `watch` compared only generations
  of its own fleet.
- **Fix.** `publish` has the check, and waits the usual 1.5 s. `watch` counts its copy as out of date once most nodes have another fleet id.
- **Cost.** A deliberate change of the fleet id needs the nodes stopped before the publication. They needed a restart anyway.
- **Test.** `test_master_copy_of_another_fleet_is_not_published`, `test_watch_does_not_publish_the_keyring_of_a_replaced_fleet`.
