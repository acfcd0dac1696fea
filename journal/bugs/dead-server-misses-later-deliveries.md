# A dead server that missed one keyring missed all later ones

- **Found by** a model tester of the operator's tools.
- **Symptom.** After one missed delivery, or a deletion of the source, `install-keyring` exited with 0, and the server accepted 10 of 10 revoked cookies and no genuine one.
- **Cause.** It identified the fleet's leases only by the fingerprints of the file that it replaced.
- **Fix.** It lists each keyring's fleet id, generation and fingerprints in `PATH.history`, and passes all of that fleet's. A missing source lets a late delivery pass, so
  it [keeps the lease of a later keyring](history-blocks-lease-update.md).
- **Set aside.** A fleet id beside the lease changes a persistent map's layout, so an upgrade would lose the lease and the replay memory.
- **Cost.** One more file beside the source, which grows by a line for each keyring. A deleted source that `install-keyring` never saw leaves no fingerprint.
- **Test.** `test_install_keyring_revokes_a_key_that_the_source_no_longer_has`.
