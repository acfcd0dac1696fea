# A revoked cookie's client hung on a reused port, and in an ACK flood with `--xdp`

- **Found by** two model testers, one of the server and one that checked a record of clients' requests.
- **Symptom:** after an emergency rotation between SYN-ACK and last ACK, clients were neither served nor reset.
  1. The tuple was in TIME_WAIT or had an abandoned connection: 20 of 20 after 70 s.
  2. With `--xdp` and 200,000 forged ACKs a second: 99 of 100 after 20 s.
- **Cause:** only the tc program tested for revocation, and only on an unused tuple.
- **Fix for 1:** the program also tests a segment outside the window of a TIME_WAIT or half-open socket.
  The process resubmits a bare ACK that arrived before it had recorded the revocation.
- **Open for an abandoned connection.** The first fix also reset there, unless the RST was in the peer's window. A model tester showed that a late copy of a live
  session's own completion then ended 6 of 6 half-closed sessions: conntrack validates no RST after a FIN, and Linux accepts RCV.NXT - 1 in CLOSE_WAIT. Exempting
  the completions in the replay memory saved those, but would not cover an earlier attempt that opened nothing. It was undone, since a lost session is worse than
  the hang. A fix must first find the old connection dead, with keepalives.
- **Fix for 2:** the XDP program passes a bare ACK with a revoked cookie.
- **Cost:** each such segment costs a map lookup, and up to six hashes for 200 s after an emergency rotation. Neither was measured.
- **Tests:** `test_revoked_cookie_on_a_used_tuple_is_reset`, `test_revoked_cookie_is_reset_in_an_ack_flood_with_xdp`, and
  `test_late_copy_of_a_revoked_completion_does_not_reset_its_session` for the exception.
