# Beside a stopped server, `check --host` said that a healthy host cannot be protected

- **Found by** a model tester of the server.
- **Symptom:** exit status 1 and "a tc program or filter drops or redirects the packets" in 12 of 12 checks.
- **Cause:** the check took the self-test's source port that the dead process had freed. That process's program stays attached, and drops
  the port's packets unless it has injected them.
- **Fix:** the check skips the source port in the attached program's settings, or the first port if it cannot read them.
- **Cost:** none.
- **Test:** `test_host_check_passes_beside_a_stopped_server`.
