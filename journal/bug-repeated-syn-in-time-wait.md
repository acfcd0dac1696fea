# Open: a repeated SYN for a tuple in TIME_WAIT gets two sequence numbers across a route change

- **Found by** a model tester that checked a record of clients' requests.
- **Symptom:** clients behind a NAT reuse a tuple that the server has in TIME_WAIT, and repeat their SYN over a path of 1.3 s. `insert` and `remove`
  hung 50 each. Clients with unused ports were served.
- **Cause:** with `syn_cookies = "auto"`, `decide_syn` leaves such a SYN to Linux even in a held slot. The filter answers the other copy with a cookie.
- **Failed attempt:** answer it with a cookie during a hold, as `always` does. The test then passes, but the failure moves. Under a flood without a
  filter, Linux's half-open socket now carries these clients across a [change of the slot](bug-repeated-syn-across-operation.md#left). With the change, 10 of 10
  that repeated their SYN across one got several sequence numbers, against 0 of 10. From reading, it also skips the checks of the listener (MPTCP,
  TCP-MD5, IPsec), and makes the reuse depend on the process under `tcp_rfc1337`.
- **Design, not built:** record whether a filter or a probe started the hold, and answer only then. Look up the listener first, and apply
  `can_replace_handshake` to it. The tc program is enough, because XDP passes these SYNs.
- **Test:** `test_loss_of_a_filter_while_tuples_are_in_time_wait`, an expected failure.
