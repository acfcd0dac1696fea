# A held client that has sent a request is answered after 61 s, or reset beside an idle application (partly open)

- **Found by** a model tester of the server.
- **Symptom:** 3,000 clients met a backlog of 128 and a stall of 20 s. 1,774 had no reply at 61 s; 1,259 of those were answered by 107 s, and 515 not by 115 s.
  Stock Linux served all by 36 s. With a backlog of 4, 13 of 40 were reset at 60 s.
- **Cause:** a held completion has no payload, so `pop_due_segment` leaves it to the client's retransmissions. These probably come in batches that overflow
  the queue again. At the deadline the connection opens without its data, or is refused after one burst.
- **Fix:** the entry records the interval of its client's transmissions, and is submitted in the 2 s before twice that has passed, unless its service is
  overloaded. The retransmissions then find their connections. All 3,000 clients were served, the last at 55 s, in one run on a busy machine.
- **Cost:** the application waits for the data of such a connection: for 2 s plus the slack of the client's timer, or until the next retransmission if that one is lost.
- **Test:** `WithDataIsSubmittedJustBeforeItsNextRetransmissionUnlessItsServiceIsOverloaded`.
- **Open:** a stall that outlasts the last retransmission before the deadline. The options, none of which was built:
  - Opening whenever there is room serves nobody sooner, and exposes the connection to the application's read timeout for up to 27 s.
  - A reset at the deadline fails clients that stock Linux serves.
  - A held payload would be served here even after the router has moved its flow and another server has served it.
- **Expected failure:** `test_held_request_is_served_or_reset_without_a_retransmission`.
