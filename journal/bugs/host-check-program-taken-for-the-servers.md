# A restart or `detach` took the program of `check --host` for the server's

- **Found by** a model tester of the server.
- **Symptom:** after a restart during the check, 20 of 20 copies of served requests were served again, and 15 of 15 held clients hung. The server
  could also stay unready. `server detach` drained the check's state, exited with 0, and left 20 of 20 clients of a filter to be reset.
- **Cause:** the check's program is also named `syntick_steer`, and is first in the interface's list.
- **Fix:** `open_steering_programs` omits a program whose settings have `ignores_clients`, for all its callers. It also skips one that was detached since the query.
- **Cost:** one map is read for each attached program. The check of an earlier release has another layout, and is not recognized.
- **Tests:** `test_restart_during_a_host_check_keeps_the_replay_memory`, `test_detach_ignores_the_program_of_a_host_check`.
