# An application that returned just before its server's removal lost its first sessions

- **Found by** a model tester of the operator's procedures, with about 24 s of downtime: 5 of 9 sessions were reset.
- **Cause.** `service-route watch` withdraws a server without a listener, and the router acts 6 s later. A new listener accepted sessions for up to 1 s
  before the next poll announced the route.
- **Fix.** From that withdrawal until 1 s after the next announcement, the server drops the service's packets, for at most 30 s.
- **Cost.** For those seconds, its share of new clients waits for a retransmission instead of being refused.
- **Test.** `test_a_listener_that_returns_after_the_withdrawal_gets_no_session_until_announced`.
