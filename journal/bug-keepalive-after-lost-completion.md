# Keepalives get no reply after a lost last ACK

A model tester dropped the last ACK of 40 clients that waited for a greeting, with a keepalive each second. All timed out. Linux's cookies reset them at once.

- **Cause:** the search found the cookie at offset -1, and dropped the keepalive as an early segment.
- **Fix:** the process tests that offset before any hold or search, and `Stage::kRequestCompletion` sends the client a keepalive. The client answers with its
  completion, which takes the usual path.
- **Rejected:** opening the connection from the keepalive gives a forged ACK two chances. A reset loses a client that can be served.
- **Cost:** one more hash per live key for each sampled unknown segment with at most one byte. A banned client whose completion is not held gets that keepalive too.
- **Limit:** it needs the process. Without it, a keepalive is reset at its third transmission, as before.
- **Tests:** `test_keepalive_after_a_lost_completion_draws_the_greeting` and `test_keepalive_alone_opens_no_connection`.
