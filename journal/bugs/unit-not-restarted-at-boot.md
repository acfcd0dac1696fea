# A unit that started before its interface existed stayed down

- **Found by** a model tester reading the units.
- **Symptom.** From reading: a missing interface or file gives exit status 2, which systemd did not retry.
- **Cause.** `RestartPreventExitStatus=2` took every invalid input for a permanent one.
- **Fix.** The units restart after every failure. Another exit status for interfaces would have missed files on a late mount.
- **Cost.** A unit with an invalid configuration logs its error every 2 s.
- **Test.** `test_units_restart_after_every_failure`, which reads the units; it does not run systemd.
