# A held client that has sent a request is answered after 61 s, or reset beside an idle application (open)

- **Found by** a model tester of the server.
- **Symptom:** 3,000 clients met a backlog of 128 and a stall of 20 s. 1,774 had no reply at 61 s; 1,259 of those were answered by 107 s, and 515 not by 115 s.
  Stock Linux served all by 36 s. With a backlog of 4, 13 of 40 were reset at 60 s.
- **Cause:** a held completion has no payload, so `pop_due_segment` leaves it to the client's retransmissions. These probably come in batches that overflow
  the queue again. At the deadline the connection opens without its data, or is refused after one burst.
- **Failed attempt** (bf3b782, undone): open the connection in the 2 s before the client's next expected retransmission. All 3,000 were then served by 55 s. But a model
  tester of the fix ran an application with 8 blocking workers, 300 clients/s and a stall of 15 s. The connections without data occupied every worker, so the
  queue overflowed at each backoff: of 21,000 clients, 229 and 53 were reset, against none before. A read timeout of 1 s closed 25 of 30, against 3.
- **Not built:** holding the payload. It would change a persistent map, and could serve a request twice after a route change.
- **Expected failures:** `test_held_request_is_served_or_reset_without_a_retransmission` and `test_held_request_is_not_reset_beside_an_idle_application`.
