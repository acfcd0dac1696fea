# Under the server's unit, a refused reload raised no alert

- **Found by** a model tester of the operator's tools.
- **Symptom:** `systemctl reload syntick-server` failed for an invalid file, but `syntick_reload_failed` stayed 0.
- **Cause:** the unit ran `syntick check` first, so the daemon never got the request.
- **Fix:** the unit only asks the daemon, which checks the file itself. It costs nothing.
- **Test:** `check_unit` in tests/drivers/test_package.py.
