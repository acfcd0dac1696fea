# Open: an emergency rotation hangs clients that wait for a greeting

- **Found by** a model tester that checked a record of clients' requests.
- **Symptom:** in runs of six rotations without packet loss, clients were neither served nor reset within 25 s.
  1. With 200 forged ACKs a second for each server: 94 and 79 clients.
  2. With a stateful firewall and a direct health check every 0.5 s: 33, 50 and 10 clients.
- **Causes** (from reading): such a client sends one bare ACK, and never repeats it.
  1. `handle_unknown_segment` drops it if the budget for first searches is empty, before holding it for its key or testing it for revocation.
  2. After a direct SYN, `may_lack_key` is false, so a cookie of the new key is a dead session. Linux should reset it, but the firewall drops it.
- **No fix was tried,** because there was no time for a review. For 1, hold the segment and test for revocation before charging
  the budget; forged ACKs then compete for the held entries. For 2, hold a bare ACK despite a recent SYN, which delays some resets by 5 s.
- **Tests:** `test_client_with_a_revoked_cookie_is_reset_in_an_ack_flood` and
  `test_completion_before_its_key_is_answered_behind_a_stateful_firewall` are expected failures.
  The first floods faster than the tester did, so the program's `kFirstSampleLimit` (200 a second) may drop the ACK as well. A fix must cover both limits.
