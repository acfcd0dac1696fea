# Behind NFQUEUE, an aborted client was accepted again if its RST was dropped

- **Found by** a model tester of the fix for [lost completions](held-completion-lost.md), which caused it.
- **Symptom:** with NFQUEUE in INPUT and RSTs dropped in OUTPUT, an application that aborted a client before any data accepted it 6 times in 10 s.
- **Cause:** the confirming copy overtakes the queued completion, so only the RST shows that the connection has existed. The egress program, which records
  aborts, runs after the rules.
- **Fix:** the process's program at the start of OUTPUT records them too. Only the process submits a completion again, so its lifetime suffices, except
  for an abort during a restart.
- **Cost:** one more read of the socket's state for each outgoing packet. Not measured.
- **Test:** `test_aborted_connection_behind_nfqueue_is_accepted_once_if_its_reset_is_dropped`.
