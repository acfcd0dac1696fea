# An emergency rotation hung clients that wait for a greeting

- **Found by** a model tester that checked a record of clients' requests.
- **Symptom:** in runs of six rotations without packet loss, clients were neither served nor reset within 25 s.
  1. With 200 forged ACKs a second for each server: 94 and 79 clients.
  2. With a stateful firewall and a direct health check every 0.5 s: 33, 50 and 10 clients.
- **Causes.** Such a client sends one bare ACK, and never repeats it.
  1. The program's sampling limit and the process's search budget dropped it, before holding it for its key or testing it for revocation.
  2. After a direct SYN, the server assumed that no filter answers, so a cookie of the new key was a dead session. The firewall dropped it before Linux could reset it.
- **Fix for 1.** The program tests a bare ACK that it would drop against the keys revoked in the last 200 s, and resets its client. The process does so without
  a search. It also keeps the last 8,192 bare ACKs that it dropped, and submits those that a new key validates.
- **Fix for 2.** A direct SYN counts for nothing within 10 s of a cookie connection that the server's own cookies do not explain.
- **A wrong guess.** Testing only the dropped ACKs left 1 to 3 of 99 clients waiting 12 s behind 8,500 searches.
  The program at first kept revoked keys for only 60 s, less than a cookie's life. It also stopped at the first key that had merely expired,
  so the test failed whenever a slot ended during its flood. A row with short slots now shows that.
- **Cost.** A dropped bare ACK costs a map lookup, and three or six more hashes for 200 s after an emergency rotation. Neither was measured. Behind a filter, a lost session's bare ACK
  waits 5 s for its reset despite health checks.
- **Still open.** A server that no filter's client has reached for 10 s cannot tell case 2 from a lost session, which it must reset at once without a filter.
  Above 200 forged ACKs a second for each CPU, the program drops some completions whose key has not arrived. Without the key they equal forgeries, and no
  fixed memory holds all of a flood.
- **Tests.** `test_client_with_a_revoked_cookie_is_reset_in_an_ack_flood`, `test_completion_before_its_key_is_answered_without_a_search_budget`,
  `test_health_checks_behind_a_filter_do_not_end_the_wait_for_a_key`.
- **Expected failure.** `test_completion_before_its_key_is_answered_behind_a_stateful_firewall`.
