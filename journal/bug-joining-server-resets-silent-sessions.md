# Open: a server that joins resets silent sessions on a quiet address

- **Found by** a model tester of the operator's procedures: 51 to 69 of 200 sessions that had been silent for 125 s, at 20 connections/s.
- **Cause.** Linux gives a new member the buckets that have had no packet for the group's idle timer, 120 s. The router has no state for a flow, so it cannot
  tell an empty bucket from one with a silent session.
- **Options, none built for lack of time.** A timer above TCP's keepalive time of 2 hours would cover only sessions with keepalives, and no server could join for that long
  after a router's reboot. An infinite one would leave every returning server idle until `--rebalance`, which resets active sessions too.
  A fix needs the servers to report their sessions' buckets to the router.
- **Test.** `test_silent_sessions_survive_the_return_of_a_server`, an expected failure.
