# Without the host's process, a reused port got no greeting

- **Found by** a model tester of the [probes on a published port](container-host-with-strict-rules.md), which had caused it.
- **Cause:** without the process, only the new client's retransmissions time the probes, and a client that waits for a greeting sends none.
- **Fix:** if that client has answered a probe and sent no data, and the old connection is silent, the completion is left to conntrack's pickup at once.
- **Rejected:** the pickup without a probe. With strict rules, one delayed ACK would again end a session.
- **Cost** (from reading): without the process, strict rules still hang that client, as does a port that was probed before.
- **Open:** with them, two copies of a delayed ACK within one round trip end an idle session, and one copy does not.
  `test_delayed_completion_ends_no_later_session_without_the_process` is an expected failure.
- **Test:** `test_port_of_a_forgotten_session_gets_a_greeting_without_the_process`.
