# With a full disk, `watch` could restore a removed filter

- **Found by** a model tester of the key commands, from reading.
- **Symptom.** Without the router's state, `remove` of an ejected filter left `ejected` in `INVENTORY.routes`, which `watch` restores.
- **Cause.** A failed write of the record only logged a warning.
- **Fix.** `remove` then deletes the record, which needs no space. `watch` restores no filter of unknown state.
- **Cost.** Other ejected filters then need `insert`.
- **Test.** `test_removal_on_a_full_disk_leaves_no_ejection_to_restore`.
