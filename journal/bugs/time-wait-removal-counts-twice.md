# With tcp_rfc1337, limits counted a reused TIME_WAIT port twice

A model tester of the fix for such clients' hang found this regression.

- **Symptom:** behind a filter, `ufw limit` reset 2 of 5 permitted connections from one port.
- **Cause:** the SYN that removes the TIME_WAIT socket crossed the rules as a new connection, before the reconstructed SYN did.
- **Fix:** the reconstructed SYN goes first, and removes the socket itself on its way to the process's listener. That also works while the process is paused.
  The program applies Linux's condition on the timestamp and the sequence number beforehand. A SYN that fails it, which stock Linux would not accept either, takes the old path.
- **Cost:** none for other connections.
- **Still open:** without the process, the reconstructed SYN is assigned to a sentinel and never meets the socket, and beside SYNPROXY it is answered before that. The
  removing SYN cannot stand in for it, because conntrack would keep the wrong sequence number. That SYN stays, because these clients hung without it.
- **Test:** `test_rules_count_a_connection_on_a_time_wait_tuple_once`, whose row without a process is an expected failure.
