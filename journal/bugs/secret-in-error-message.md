# An error message quoted a secret

- **Found by** a model tester of the guards.
- **Symptom.** A keyring or token file given as `proven_sources`, a configuration or an inventory had its secret line printed.
- **Cause.** Only the keyring's own parser kept the text out of its errors.
- **Fix.** `hide_secrets` removes runs of 20 letters and digits from errors about a sources file. A TOML file that has such a run, or is a
  single word, is reported by line number only.
- **Cost.** Errors about a configuration with such a run quote no text.
- **Test.** `test_secret_in_the_wrong_file_is_not_printed`.
