# A dead server missed the steps that were repeated after a reset

- **Found by** a model developer, as the cost of [the fix for two late deliveries](late-deliveries-revive-purged-key.md).
- **Symptom.** A node was reset from `purge` to the keyring before `stage`, and its process died. After the same `stage`, `activate` and `retire`, it still accepted the old key.
- **Cause.** `PATH.history` and the deliveries are the same for repeated steps and for late copies. Only the lease differs.
- **Fix.** `install-keyring` passes such a delivery with `update-lease --if-behind`. That derives the lease's slot keys from the delivered keyring, and updates the lease only if it
  has the old key, has no third key, and is at no later step. So it can neither revive a key nor remove a later one.
- **Set aside.** A generation beside the lease changes a persistent map's layout.
- **Cost.** One more flag. A repeated `purge` still does not reach the lease if `PATH.history` has the next rotation; the old key has expired by then.
- **Tests.** `test_install_keyring_repeats_the_steps_of_a_rotation_after_a_reset`, and `LeaseTest.IsBehindOnlyTheLaterStepsOfItsRotation` for every pair of steps in two rotations.
