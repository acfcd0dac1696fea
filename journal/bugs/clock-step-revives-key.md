# A backward clock step revived a key that expired without the process

- **Found by** a model tester of the filter, and a model review of the manual's limits.
- **Symptom.** After a pause or a restart across the expiry and a step back, a server accepted the old key again.
- **Cause.** Only the process's own readings of the wall clock latched an expiry.
- **Fix.** A backward step also latches what the clock would have reached without it, by the monotonic clock. A new process drops a retired
  key that the previous process's lease has ended.
- **Cost.** A step back during a pause ends the key at the time of the uncorrected clock, as the lease already did.
- **After a reboot** there is no lease, so the key came back, as did any key of a source that went back a generation. Each node now records its keyring's report, which
  has no secret, in its unit's state directory, and refuses a source that is behind it. A write has its own thread, so a stalled disk delays no key.
- **Cost of the record.** An older backup of the master copy cannot be published after a reboot of all nodes; the procedure for a lost master copy
  replaces it. A power loss within about 0.1 s of a change leaves the previous record.
- **Test.** `test_clock_step_does_not_revive_a_key_that_expired_without_the_process`,
  `KeyringState.ExpiryDuringAPauseSurvivesAClockStepBack`, `test_reboot_with_a_backward_clock_step_does_not_revive_an_expired_key`,
  `test_restarted_node_refuses_a_source_that_went_back`.
- **Expected failure.** `test_expired_key_stays_invalid_after_a_reboot`, without the record, for a clock and for a source that has gone back.
