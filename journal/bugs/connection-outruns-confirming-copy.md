# A connection that ended before its confirming copy could be accepted twice

- **Found by** a model developer, from reading, after [a run behind NFQUEUE](nfqueue-waiting-clients.md) had accepted 2 of 1,793 clients twice.
- **Cause:** a completion was recorded by a copy that follows it through the CPU's backlog. If that CPU stalls while the client's segments arrive on another, the
  copy finds no socket, and the completion is submitted again. The client's segments recorded it only after a resubmission, and on a host that had had a failed opening.
- **Fix:** each opening first stores its acknowledgement number in a small table, and the client's next segment records any that is still there.
- **Cost:** two writes for each cookie connection, and two or three more reads for each segment whose socket is looked up.
- **Test:** `test_connection_that_outruns_its_confirming_copy_is_accepted_once` drops the copy, since a test cannot delay it.
