# On a full disk, `watch` restored a filter and did not eject it again

- **Found by** a model tester of recent fixes.
- **Symptom:** without `route_status_command`, the inventory's disk filled while a filter was ejected. After the filter recovered, `watch` ran
  `insert_command` four times a second. When it failed again, it was still in the path 40 s later, and new clients timed out.
- **Cause:** `require_modifiable_record` permits ENOSPC, so the filter is restored while the record stays `ejected`. `RouteWorker` rereads that state.
- **Fix:** states that cannot be written go to a file under `/run/syntick-routes`, which overrides the record. Every command reads it under the record's lock,
  so it adds no race. Its name has the record's inode and modification time, so any later record voids it. If that write fails too, a restoration deletes the record.
- **Test:** `test_watch_ejects_a_restored_filter_again`.
