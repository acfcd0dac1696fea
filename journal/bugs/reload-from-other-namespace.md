# `syntick reload` got no result from another network namespace

- **Found by** a model tester of the key commands, from reading.
- **Symptom.** The daemon reloaded, and the command failed after 30 s.
- **Cause.** The result goes to an abstract Unix socket, whose address exists in one network namespace.
- **Fix.** The command enters the daemon's network namespace, if it has the privileges.
- **Cost.** None.
- **Test.** `test_result_reaches_another_network_namespace`.
