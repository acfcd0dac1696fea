# With stdout closed, `keys` wrote its output into the lock file

- **Found by** a model tester of the guards.
- **Symptom.** The output of `keys stage` replaced the record of an unfinished rotation in `MASTER.lock`.
- **Cause.** The lock file got descriptor 1.
- **Fix.** Every program opens `/dev/null` on its closed standard descriptors first.
- **Cost.** None.
- **Test.** `test_closed_stdout_does_not_write_to_the_lock_file`.
