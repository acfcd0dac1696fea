# A delayed ACK ended a later session on a published port

- **Found by** a model tester of the [attempted fix for strict rules](bug-container-host-with-strict-rules.md).
- **Symptom:** the last ACK of an aborted attempt arrives while a later session uses its port. If FORWARD drops a new packet that is not a SYN,
  or sends all TCP to NFQUEUE, 4 of 4 sessions hung or were reset; with Linux's cookies, none.
- **Cause:** the host expires the session's conntrack entry to submit the stale handshake's SYN. The strict rule then refuses the session's pickup.
  Behind NFQUEUE, the SYN's entry stays, and the program drops the session's segments. It read the abort mark only for a resubmission.
- **Fix:** a completion with the abort mark is dropped before it replaces the entry.
- **Cost:** one hash and one table read for each pass of a forwarded completion. Not measured.
- **Test:** `test_delayed_completion_ends_no_later_session`.
- **Still open** with the strict rule if the attempt's RST is lost: that row of the test is expected to fail. From reading, the same holds if the RST
  follows the ACK, then also behind NFQUEUE, or if its mark is evicted. The host would have to probe the old connection before it replaces the entry. Not tried.
