# A request that was reset for a late key is served from a delayed copy

- **Found by** a model tester that checked a record of clients' requests.
- **Symptom:** one server got an emergency rotation's key 9 s late. 20 of 20 clients were reset, and copies of their requests that came 14 s late were all served.
- **Cause,** from reading: the reset of a dead session leaves no replay record, unlike `refuse_completion`.
- **Fix:** the process and the program record each such reset in `reset_set`, a new persistent map, and admission refuses a valid completion that is in it.
  Forged ACKs get the same resets, so the replay set would lose the records of served requests. The fingerprint covers the acknowledgement number and the
  timestamp echo, so an altered copy does not block its original. The tester's script now has 0 of 20 served.
- **Cost:** 2 MiB for each interface, and a hash and a bucket's lookup for each valid completion. A client whose RST was lost or dropped by the firewall is reset
  at its retransmission after the key, where it was served before.
- **Open:** the set has 258,048 entries and is not shared between interfaces. Forged segments that draw resets can flush it within a cookie's validity. Any
  bounded set has that limit, because nothing tells them from the client's until the key arrives. The only other choice is to stop resetting lost sessions when it is full.
- **Open for a later segment:** a model tester let the second segment draw the reset, and 10 of 10 delayed first segments were served.
- **Failed attempt, undone** (in 3656b89): a fingerprint without the sequence number. A stateful firewall drops the later segment, so no RST is sent, but the record
  refused the completion. A model tester of that fix saw 40 of 40 clients reset by 30 ms of reordering with a key 1.5 s late, and 60 of 60 by a lost first segment
  with a valid key while the process was down. Those faults are more ordinary than the bug's.
- **Open behind local DNAT,** 10 of 10: Linux resets the segment unrecorded, even if the key is only 2 s late. Beside a DNAT rule the self-test stores no redirect,
  so `steer_without_listener` passes it. Holding those segments [hung sessions](early-segment-beside-nat.md) before, and was not tried again.
- **Open regression:** a stateful firewall drops the segment before Linux can reset it, but the record remains. With a key 6 or 8 s late, 10 of 10 clients are
  reset that were served before the fix. With a lost last ACK, a key 1.5 s late does the same (40 of 40). The fix stays, because a reset is better than the execution of a request that its client saw fail.
- **Not tried:** recording the RST on egress instead. That would cover both, but adds work to every socket's RST, and an RST has no timestamp echo.
- **Tests:** `test_request_that_was_reset_for_a_late_key_is_not_served` and `test_request_is_not_served_after_any_reset_for_a_late_key`, whose obstacles are
  expected failures, as are two cases of `test_request_that_a_stateful_firewall_dropped_is_served_after_its_key`.
