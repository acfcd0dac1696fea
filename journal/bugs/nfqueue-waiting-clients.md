# Behind NFQUEUE, waiting clients hung or were accepted repeatedly

CI showed two hung clients of 127, which repeated in 2 of 90 runs. The counters then showed 653 accepted connections for those 127.

**Causes.** A queued SYN's verdict is read at the next submission, 1.1 s later. Two handshakes that shared an entry of the table evicted each other's
every time. Also, the ACK of a greeting did not match the attempted completion, which stayed held and opened again once the connection had ended.

**Fix.** An unread acceptance reserves its entry for 2.5 s. A connection without received data is recorded under its initial acknowledgement.
One later run still accepted 2 of 1,793 twice. From reading, the client's ACK had preceded the record of the attempt, so the submission's mark counts too.

**Cost.** Behind NFQUEUE, a colliding handshake waits about 1 s longer.

**Test.** `test_each_waiting_client_behind_nfqueue_is_accepted_once`.
