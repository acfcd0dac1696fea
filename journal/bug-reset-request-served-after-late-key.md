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
- **Also open,** from a model tester of the fix, each 10 of 10 and without a test. Behind local DNAT, Linux resets the segment unrecorded, even if the key is only
  2 s late; from reading, `is_translated_flow` passes it. And if the second segment draws the reset, the delayed first one has another fingerprint.
- **Test:** `test_request_that_was_reset_for_a_late_key_is_not_served`.
