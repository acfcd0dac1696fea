# A read-only master copy was delivered to no node

- **Found by** a model tester of the key commands.
- **Symptom.** With the master copy on a read-only file system, `watch` and `keys publish` failed, and a rebooted server reset clients.
- **Cause.** `MasterCopy` opened its lock file for writing in the constructor.
- **Fix.** Only a change opens it. A publication goes ahead without its lock, as it already did after a timeout.
- **Cost.** None.
- **Test.** `test_read_only_master_copy_is_published`.
