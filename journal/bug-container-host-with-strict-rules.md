# Two rulesets of a container's host hang a filter's clients

Both were found by a model tester of the fix for [published ports](published-ports.md). Both are open: there was no time for an attempt.

| Rules | Symptom | Cause, from reading | Test, expected to fail |
|---|---|---|---|
| PREROUTING admits or translates only some sources. | With a server on the host, 20 of 20 clients hang; without one, none. | The self-test's SYN is not forwarded, so the host waits for a verdict of INPUT. Each SYN's own entry should decide instead. | `test_port_that_is_published_to_some_sources_is_served` |
| FORWARD drops a new packet that is no SYN, or needs the SYN's mark. | A client on the port of a forgotten session hangs. | `forward_without_entry()` relies on conntrack's pickup. | `test_port_of_a_forgotten_session_can_be_reused_where_a_new_connection_needs_a_syn` |
