# `watch` never replaced another fleet's keyring

- **Found by** a model tester of the operator's tools.
- **Symptom.** After the restart that the runbook's "Key mismatch" asks for, the node read the foreign keyring again, and 39 of 90 clients failed.
- **Cause.** `watch` delivered only to nodes with no keyring or an older one of its fleet.
- **Fix.** It also delivers to such a node while most nodes authenticate the master copy. Otherwise an operator may be replacing the fleet.
- **Test.** `test_watch_replaces_the_source_of_a_node_with_the_keyring_of_another_fleet`.
