# A rebooted server announced at once with an outdated keyring

- **Found by** a model developer, by reading.
- **Cause.** `service-route` waited until the active key was 6 s old, so that `watch` could replace the keyring. Under systemd, a node's record of its
  last keyring now keeps that age across a reboot.
- **Fix.** The process must have run for 6 s too.
- **Test.** `test_an_activation_age_from_before_the_boot_does_not_end_the_wait_for_the_keyring`.
