# After its TAP device was deleted, the process stayed alive and clients hung

- **Found by** a model tester of the server.
- **Symptom:** 20 of 20 lost sessions got no reset, and 15 of 15 held clients hung. The server was unready.
- **Cause:** the process could inject nothing, but its heartbeat kept the program from resetting lost sessions by itself.
- **Fix:** the process exits with status 1, and systemd restarts it. The device is also the interface's lock, so creating it again could leave two processes.
- **Cost:** held clients wait for the restart. A renamed device now causes one too.
- **Test:** `test_process_exits_for_a_restart_when_its_tap_device_is_deleted`.
