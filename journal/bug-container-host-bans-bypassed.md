# The SYN rules of a container's host were bypassed

- **Found by** a model tester of the fleet's commands.
- **Symptom:** 40 of 40 banned clients were served.
- **Cause:** behind a filter, the host of a published port never sees the SYN. The SYN was rebuilt only inside the container.
- **Fix:** a second server runs on the host; see [the design](published-ports.md). The host needs that process: without it, the bug remains.
- **Test:** `test_rules_of_the_host_reject_a_syn`, `test_dropped_syn_is_tried_again_until_the_rules_accept_it`.
- **Still open** on a host without a server: `test_rules_of_a_host_without_a_server_reject_a_syn`, expected to fail.
