# The lock file of a lost master copy reset the fleet parameters

- **Found by** a model tester of the key fixes and one of the operator's tools.
- **Symptom.** After `activate` or an unconfirmed rotation, the procedure for a lost master copy gave the new key the default parameters.
- **Cause.** `MASTER.lock` still named that generation, so the new master copy counted as an interrupted rotation's, whose parameters are intended.
- **Fix.** `keys init` empties the lock file. A fingerprint in the record would be unreadable after a rollback.
- **Test.** `test_lock_file_of_a_lost_master_copy_does_not_reset_the_fleet_parameters`.
