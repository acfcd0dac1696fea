# A delayed ACK ended a later session on a published port

- **Found by** a model tester of the [attempted fix for strict rules](container-host-with-strict-rules.md).
- **Symptom:** the last ACK of an aborted attempt arrives while a later session uses its port. If FORWARD drops a new packet that is not a SYN,
  or sends all TCP to NFQUEUE, 4 of 4 sessions hung or were reset; with Linux's cookies, none.
- **Cause:** the host expires the session's conntrack entry to submit the stale handshake's SYN. The strict rule then refuses the session's pickup.
  Behind NFQUEUE, the SYN's entry stays, and the program drops the session's segments. It read the abort mark only for a resubmission.
- **Fix:** a completion with the abort mark is dropped before it replaces the entry.
- **Cost:** one hash and one table read for each pass of a forwarded completion. Not measured.
- **Test:** `test_delayed_completion_ends_no_later_session`.
- **Second fix,** for a lost RST: the host holds the completion and probes the old connection, as a server does for its own sockets. The keepalives
  take their sequence numbers from the conntrack entry, and any segment that fits it counts as an answer.
- **Wrong guess:** that the new client's other segments could pass meanwhile. Conntrack called them invalid, and the host reset 10 of 10. They are dropped.
- **Its cost:** a client that reuses a forgotten connection's port waits for two rounds of probes, and each forwarded segment costs a hash lookup.
  The keepalives have no timestamps. A client that ignores those is treated as before.
- **Expected failure,** for that wait: `test_client_on_a_reused_port_waits_for_no_probe`.
