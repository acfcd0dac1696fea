# With tcp_rfc1337, limits count a reused TIME_WAIT port twice

Open. A model tester of the fix for such clients' hang found this regression.

- **Symptom:** behind a filter, `ufw limit` reset 2 of 5 permitted connections from one port.
- **Cause, from reading:** the SYN that removes the TIME_WAIT socket crosses the rules as a new connection, before the reconstructed SYN does.
- **No fix has been tried.** That SYN would have to skip the rules.
- **Test:** `test_rules_count_a_connection_on_a_time_wait_tuple_once` is an expected failure.
