# Open: on a full disk, `watch` restores a filter and does not eject it again

- **Found by** a model tester of recent fixes.
- **Symptom:** without `route_status_command`, the inventory's disk filled while a filter was ejected. After the filter recovered, `watch` ran
  `insert_command` four times a second. When it failed again, it was still in the path 40 s later, and new clients timed out.
- **Cause:** `require_modifiable_record` permits ENOSPC, so the filter is restored while the record stays `ejected`. `RouteWorker` rereads that state.
- **No fix was tried.** Refusing the restoration leaves the servers without a filter, and fails `test_watch_restores_a_filter_on_a_full_disk`.
  Deleting the record loses the other filters' states. `watch` should keep the unrecorded state in memory until the record changes,
  which needs a review of its races with `remove` and a second `watch`.
- **Test:** `test_watch_ejects_a_restored_filter_again` is an expected failure.
