# With a read-only disk, `watch` restored a removed filter

- **Found by** reading, during the fix for a [full disk](full-disk-undoes-removal.md). A model developer reproduced it.
- **Symptom.** Without the router's state, `remove` of an ejected filter exited with 0, and `watch` inserted the filter again.
- **Cause.** `remove` could neither replace nor delete `INVENTORY.routes`, and `watch` trusted its `ejected`.
- **Fix.** `watch` rewrites the record before a restoration, and restores nothing if that fails for another reason than lack of space.
  A `remove` that leaves a stale record still withdraws the routes, but exits with 1.
- **Cost.** One more write for each restoration. On a read-only disk, an ejected filter that nobody removed stays out too.
- **Tests.** `test_watch_does_not_undo_a_removal_on_a_read_only_disk`, `test_removal_on_a_read_only_disk_fails_if_the_record_is_stale` and
  `test_watch_restores_a_filter_on_a_full_disk`.
- **After the disk's repair,** `watch` restored the filter too. The removal is now [kept under `/run`](watch-keeps-failed-filter-on-full-disk.md).
- **Open: a reboot loses that.** With a read-only disk, the machine's state after a reboot is the same whether or not `remove` ran, and without it `watch` must restore
  the filter. Only the router can remember, with `route_status_command`. `test_watch_does_not_undo_a_removal_once_the_disk_is_writable_again[is_run_lost]` is an expected failure.
