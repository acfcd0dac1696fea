# An outage just after a stale completion ended a session

- **Found by** a model tester of the server.
- **Symptom:** a delayed ACK of an earlier attempt reached an idle session, and an outage of 2.5 s followed. 12 of 12 sessions hung.
- **Cause:** silence alone replaced a connection. [Longer rounds](answered-probe-ends-session.md) only lengthened the outage that it took.
- **Fix:** after 1 s of silence, the server also sends keepalives with the completion's sequence numbers. A real client answers those, even behind a stateful firewall.
  The connection is replaced only after a segment with that cookie has arrived, at least 1 s into the silence. A bare ACK with an unchanged timestamp does not count.
  While neither peer answers, the probes back off to 4 s, and end after 3 minutes without a replacement.
- **Cost:** a replacement takes one more round trip. A client that waits for a greeting and answers no keepalive, against RFC 9293, is not served on an abandoned tuple.
- **Second fix:** two stale segments of one attempt, over 1 s apart, with an outage between them, still ended a session. Data no longer confirms the new client
  if its timestamp is up to 2^20 ticks before the connection's latest. An answer to a keepalive still does, because a client's clock may restart.
  **Cost:** such a restarted client depends on that answer, which an ACK flood can keep from the process.
  **Tests:** `test_session_survives_a_second_stale_segment` and `test_abandoned_tuple_is_reused_by_a_client_whose_clock_has_restarted`.
- **Open regression of the second fix:** a client whose clock has restarted, and which sends a request but answers no keepalive, hangs on an abandoned tuple
  (6 of 6, by a model tester). Its retransmissions are exactly the stale data that the fix ignores. The fix stays, because the old bug ended sessions.
  A row of `test_abandoned_tuple_is_reused_by_a_client_whose_clock_has_restarted` is an expected failure.
- **Open:** without comparable timestamps, those two segments are exactly what a new client sends whose keepalives are lost, so any rule fails one of them.
  Conntrack, which stands in for a container's socket, keeps no timestamp. Without the process, no answer is recognized, so retransmissions must count.
  A keepalive cannot carry a nonce: a client takes no timestamp from a segment outside its window, and one that it took would invalidate its cookie.
  The first test's row without timestamps is an expected failure.
- **No fix is possible for a client that waits for a greeting and answers no keepalive.** The server receives one valid bare ACK and then nothing from either peer.
  It receives the same from a stale completion before an outage, so a replacement after any silence ends the sessions whose outage is longer.
  The cookie dates its SYN only to a slot, and a later timestamp proves nothing, since clients may choose a random offset for each connection.
- **Failed attempt, reverted:** that client did not have to answer if its timestamp was later than the connection's latest by the connection's idle time, within 2 s.
  A model tester then ended 6 of 6 live sessions with one stale segment and an outage of 2.5 s, both for a client whose timestamps start at 1 in each connection
  and for two clients on one NAT port whose clocks are 1.5 s apart. **Test:** `test_session_survives_a_stale_completion_with_a_later_timestamp`.
- **Tests:** `test_session_survives_a_stale_completion_before_an_outage`, `test_abandoned_tuple_is_reused_by_a_client_with_a_stateful_firewall`,
  `SilenceOfBothPeersReplacesNothing` and `AbandonedConnectionIsReplacedAfterAnOutageOfThreeMinutes`.
