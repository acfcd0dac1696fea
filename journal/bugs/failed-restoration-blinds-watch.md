# After a failed restoration, `watch` never ejected a faulty filter again

- **Found by** a model tester of the operator's procedures. An ejected filter rebooted, another failed and returned on trial, and all sessions hung.
- **Cause.** `filter-route restore` unblocks every filter, and fails if one is absent. `watch` read no states after a failed command, so it took both
  filters for ejected, judged neither, and repeated the command for ever.
- **Fix.** It reads the states after every command. The cost is one more status command after each failure.
- **Test.** `test_watch_ejects_a_filter_that_a_failing_command_has_restored`.
