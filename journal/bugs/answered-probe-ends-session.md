# One lost packet ended a session that had answered its probe

- **Found by** a model tester of the server's tables. It was a regression of [another fix](delayed-segment-ends-probe.md).
- **Symptom:** a stale completion reached a session with an RTT of 400 ms. It answered the first keepalive, lost one later answer, and was reset: 20 of 20.
- **Cause:** every answer in the first 2 s started a new round of 1 s. Linux answers one keepalive per 500 ms, so each round depended on one packet.
- **Fix:** the round after an answer starts with a keepalive and lasts 1.75 s, which covers two lost answers at RTTs up to 950 ms.
  Ending the hold at the second answer hung the new client after two delayed segments, as a model tester of this fix showed.
- **Cost:** an abandoned connection with one delayed segment is replaced 0.6 s later.
- **A model tester of the server** then ended sessions that had answered three or four keepalives, by an outage of 2.5 s. The third answer now ends the hold.
  That spares the tester's sessions if the outage starts after 1.6 s, but still none of 6 if it starts after 1.1 s.
  So three delayed segments in different intervals of 300 ms hang a new client that waits for a greeting.
- An outage that covered a whole round before the third answer still ended a session, until [the new client had to answer](outage-ends-probed-session.md).
- **Test:** `ConnectionThatHasAnsweredAProbeSurvivesTwoLostAnswers`, `SparesAConnectionInAnOutageAfterThreeAnswers` and `ReplacesAnAbandonedConnectionAfterTwoDelayedSegments`.

The client that answers no keepalive has the expected failure `test_abandoned_tuple_is_reused_by_a_client_that_waits_for_a_greeting`.
