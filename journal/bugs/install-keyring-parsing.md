# `install-keyring` misread keyrings, and a purge left its temporary files

- **Found by** a model reading the packaging, and a model tester of the key commands.
- **Symptom.** A source with `generation=3`, without spaces, was replaced by an older generation. An inventory was installed as a keyring.
  Purging the package left the temporary copy of a killed delivery, with the secret.
- **Cause.** The script parsed TOML with `sed`, and its `syntick check` accepted any role. `postrm` removed one name.
- **Fix.** The script compares the output of `syntick keys show --json`. `postrm` removes the temporary files too.
- **Cost.** An invalid source is replaced by any generation.
- **Test.** `test_install_keyring_reads_any_toml_notation_and_only_keyrings`, `test_purge_removes_every_copy_of_the_node_keyring`.
