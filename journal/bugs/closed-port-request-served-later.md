# A request that met a closed port was served from a late copy

- **Found by** a model fixer, which looked for other cases of [a rejected request's bug](rejected-request-served-later.md).
- **Symptom:** behind a filter, a client was reset while its application restarted. A copy of its request then reached the new listener, and was served.
- **Cause:** Linux reset the completion, and nothing recorded that.
- **Fix:** it is recorded like a rejected one. Any firewall now sees its SYN first, also without conntrack, because a client that a rule drops
  is not reset and must be served later. While the port stays closed, a copy takes the same way again: NAT may lead it to a container.
- **Cost:** on every host, segments for a closed service port are checked for a cookie. Each such client takes three entries of the replay memory.
- **Tests:** `test_request_that_met_no_listener_is_not_served_later` and `test_client_that_a_rule_drops_during_a_restart_is_served`.
- **Open regression:** a model tester reset 4 of 4 clients in a restart of 0.45 s on a host whose rules drop outgoing RSTs. Any client whose first RST is lost fares the same.
  Before the fix its retransmission was served. That segment equals a late copy, and only a keepalive to the client could tell them apart.
  The fix stays: the old bug executed a request whose client had seen it fail, while this one resets a client that the lost RST would have reset anyway.
  `test_client_whose_reset_is_lost_during_a_restart_is_served` is an expected failure.
- **Failed attempt:** a prototype answered the first copy of a rejected completion with a keepalive instead of an RST. A bare ACK with the same
  acknowledgement number then erased the `kOpened` record, so the next retransmission opened the connection. The expected failure passed, and so did the tests above.
  But the old bug returned. A client that has sent its request answers a duplicate SYN-ACK with just such an ACK. Delayed between two copies of the request, it
  made the application get the request of a client that had been reset, in 2 of 2 cases; the unchanged server refused it in both. The prototype was discarded.
  Two earlier variants, which added a record instead of erasing one, did not load: they needed 528 of the verifier's 512 bytes of stack.
- **Not tried:** a nonce in the keepalive's timestamp, which the answer must echo. It would help only clients with timestamps.
