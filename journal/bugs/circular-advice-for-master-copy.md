# `keys init` and `keys rotate` recommended each other

- **Found by** a model tester of the operator's tools.
- **Symptom.** For an empty master copy or a dangling link, each command pointed to the other.
- **Cause.** `keys init` took any existing path for a keyring.
- **Fix.** It reads the file. If that fails, it gives the reason, and says to restore the master copy or move the file away. No cost.
- **Test.** `test_init_does_not_recommend_rotating_an_unusable_master_copy`.
