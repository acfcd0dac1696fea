# An outdated master copy overwrote the live keyring

- **Found by** a model tester of the key commands.
- **Symptom.** `keys rotate --emergency` from a backup one generation old wrote the nodes' own generation with another key, and
  published it over every source. Running nodes refused it, and a restarted one loaded it, which split the fleet.
- **Cause.** The check before a publication, and `install-keyring`, compared only generations.
- **Fix.** Both also refuse other keys in the same generation, as does `watch`. The commands read the master copy again after their
  poll, so that a concurrent planned step does not look like a conflict.
- **Cost.** A source with a valid but different keyring of the same generation must be deleted, or replaced by an emergency rotation.
- **Slow nodes.** The poll before an emergency rotation waits 300 ms. If no node has authenticated by then and one is silent, it is repeated with
  1.5 s. Beyond that, only `install-keyring` refuses.
- **Test.** `tests/system/test_outdated_master_copy.py`.
