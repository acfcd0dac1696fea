# A reload parsed `proven_sources` again

- **Found by** a model tester of the filter.
- **Symptom:** with 4 M rows, a reload blocked the admin endpoint and the watchdog for 6 s. Without the file, it was refused.
- **Cause:** a reload runs every validator, and this one read the whole file, although the option cannot be reloaded.
- **Fix:** the validator reads the file once. It costs nothing.
- **Test:** `test_reload_does_not_read_proven_sources`.

A model tester of the fix found that `systemctl reload` still parsed the file, through `syntick check`. The filters' units no longer run that, because
`syntick reload` reports a refusal itself. tests/drivers/test_package.py reloads the unit after the file has been deleted.
