# A request that was reset for a late key is served from a delayed copy (open)

- **Found by** a model tester that checked a record of clients' requests.
- **Symptom:** one server got an emergency rotation's key 9 s late. 20 of 20 clients were reset, and copies of their requests that came 14 s late were all served.
- **Cause,** from reading: the reset of a dead session leaves no replay record, unlike `refuse_completion`.
- **No fix was attempted.** The fingerprint needs no key, so the reset could be recorded. But forged ACKs get the same resets, and would evict the records of
  served requests. The records need a set of their own, which admission must read before it opens a connection.
- **Expected failure:** `test_request_that_was_reset_for_a_late_key_is_not_served`.
