# A held client that has sent a request is answered after 61 s, or reset beside an idle application (open)

- **Found by** a model tester of the server.
- **Symptom:** 3,000 clients met a backlog of 128 and a stall of 20 s. 1,774 had no reply at 61 s; 1,259 of those were answered by 107 s, and 515 not by 115 s.
  Stock Linux served all by 36 s. With a backlog of 4, 13 of 40 were reset at 60 s.
- **Cause:** a held completion has no payload, so `pop_due_segment` leaves it to the client's retransmissions. These probably come in batches that overflow
  the queue again. At the deadline the connection opens without its data, or is refused after one burst.
- **No fix was attempted.** Opening it earlier would occupy the application until the client retransmits. Holding the payload would change a persistent map.
- **Expected failure:** `test_held_request_is_served_or_reset_without_a_retransmission`.
