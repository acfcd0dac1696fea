# A `remove` that was repeated after a disk's repair saved nothing

- **Found by** a model tester of the fleet fixes. It exited with 0, and after a reboot `watch` restored the removed filter.
- **Cause.** A regression from [the record under /run](read-only-disk-undoes-removal.md). That record said `removed` already, so there seemed to be no change to write.
- **Fix.** The states are also written whenever that record exists.
- **Test.** `test_removal_that_is_repeated_after_the_repair_of_the_disk_is_saved`.
