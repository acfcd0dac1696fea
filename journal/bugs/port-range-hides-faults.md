# A port range hid its faults from `watch` and `status`

- **Found by** a model tester of the operator's tools.
- **Symptom.** With the range 1-1000 and a listener on 443, a filter stayed in the path while 588 of 588 clients were reset. `status` exited with 0 while a firewall rejected the range.
- **Cause.** `record_service_outcome` advanced one port for each refusal, and never after a connection had opened. Meanwhile `is_searched()` cleared every failure.
- **Fix.** A refusal cannot tell an unused port from a fault, so each server reports `listening_ports`, and the probes search only those that half of the servers list.
  They leave a port that has lost its listeners, and forget its outcomes. Until a server lists a port, the whole range is searched as before.
- **Wrong guess.** Putting only an opened port first was not enough. With a firewalled listener on a lower port, one of two servers still listed that one first,
  and `status` failed on a healthy fleet. A port that has failed the self-test now also ranks below one without a result.
- **Cost.** Up to 16 numbers for each range in `/status`.
- **Tests.** `test_status_fails_if_the_firewall_rejects_a_port_range`, `test_watch_follows_the_listeners_of_a_port_range`,
  `test_status_verifies_a_port_range_whose_lowest_listener_is_firewalled`.
