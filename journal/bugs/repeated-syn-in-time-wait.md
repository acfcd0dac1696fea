# A repeated SYN for a tuple in TIME_WAIT got two sequence numbers across a route change

Superseded in 0.4.0 by [one sequence number](../one-sequence-number.md).

- **Found by** a model tester that checked a record of clients' requests.
- **Symptom:** clients behind a NAT reused a tuple that the server had in TIME_WAIT, and repeated their SYN over a path of 1.3 s. `insert` and `remove`
  hung 50 each. Clients with unused ports were served.
- **Cause:** with `syn_cookies = "auto"`, `decide_syn` left such a SYN to Linux even in a held slot. The filter answered the other copy with a cookie.
- **Fix:** during a hold, the tc program looks up the listener, and answers if that would answer on an unused tuple. XDP passes these SYNs. Linux still
  answers with `tcp_rfc1337` while the process is down. A first attempt had skipped these checks.
- **Rejected:** answering only if a filter or a probe started the hold. A flooded server cannot see a filter coming, so the usual insertion would still fail.
- **Cost:** a second socket lookup for such a SYN. Under a flood without a filter, these clients now share the others' exposure to a
  [change of the slot](repeated-syn-across-operation.md#left).
- **Test:** `test_loss_of_a_filter_while_tuples_are_in_time_wait`.
