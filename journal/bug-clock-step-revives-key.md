# A backward clock step revived a key that expired without the process

- **Found by** a model tester of the filter, and a model review of the manual's limits.
- **Symptom.** After a pause or a restart across the expiry and a step back, a server accepted the old key again.
- **Cause.** Only the process's own readings of the wall clock latched an expiry.
- **Fix.** A backward step also latches what the clock would have reached without it, by the monotonic clock. A new process drops a retired
  key that the previous process's lease has ended.
- **Cost.** A step back during a pause ends the key at the time of the uncorrected clock, as the lease already did.
- **No fix without a file.** A rebooted host and a tunnel node have no lease, and nodes store nothing. For the same reason a restarted node
  accepts a source that went back a generation; `install-keyring` refuses to write one, and `watch` replaces it.
- **Test.** `test_clock_step_does_not_revive_a_key_that_expired_without_the_process`,
  `KeyringState.ExpiryDuringAPauseSurvivesAClockStepBack`.
- **Expected failures.** `test_reboot_with_a_backward_clock_step_does_not_revive_an_expired_key`,
  `test_restarted_node_refuses_a_source_that_went_back`.
