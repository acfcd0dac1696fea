# A start after detach hung redirected sessions

- **Found by** a model tester of hosts' life cycles.
- **Symptom:** with a REDIRECT rule, 40 of 40 sessions that cookies had opened hung once the server started again after `detach`.
- **Cause:** their reversed conntrack entries outlive the maps. The new program had seen no translated handshake, so it looked for their sockets on the
  public port, and took a reversed entry for an unfinished handshake.
- **Fix:** before it drops such a segment, `adopt_reversed_entry` looks for a connection on the translated tuple. If there is one, it passes the segment
  and restores the flags. The list of conntrack zones is not restored, so by the code a redirected session outside zone 0 still waits until
  a handshake or the self-test reveals its zone. That case was not run.
- **Cost:** one socket lookup for a segment that has a reversed entry with NAT and matched no connection.
- **Test:** `test_redirected_session_outlives_a_start_after_detach`.
