# A port range hid its faults from `watch` and `status`

- **Found by** a model tester of the operator's tools.
- **Symptom.** With the range 1-1000 and a listener on 443, a filter stayed in the path while 588 of 588 clients were reset. `status` exited with 0 while a firewall rejected the range.
- **Cause.** `record_service_outcome` advances one port for each refusal, and never after a connection has opened. Meanwhile `is_searched()` clears every failure.
- **Open.** No fix was tried. A refusal cannot tell an unused port from a fault, so the servers' status should list a listening port for each range, and the probes should use it.
- **Expected failure.** `test_status_fails_if_the_firewall_rejects_a_port_range`. No test covers `watch`, or a listener that closes.
