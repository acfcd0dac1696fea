# A restored handshake served a request twice

- **Found by** a model tester of the [restoration of discarded handshakes](late-completion-reset-at-onset.md), which caused it.
- **Symptom:** the SYN arrived on one interface, the request on another, and later a duplicate on the first. 10 of 10 were served twice.
- **Cause:** the first interface's programs saw no packet of the connection, so its entry outlived the opening.
- **Fix:** `other_interfaces.hpp` walks the kernel's list of devices at the SYN-ACK and at the completion. If another one can deliver packets, nothing is
  restored. That needs no process. It would miss an interface that exists only between those two moments.
- **Rejected:** sharing the table, which misses an interface without a process. An ingress program on every device would keep the restoration
  for such hosts, but would miss one that is added while the process is down. There was no time to build it.
- **Cost:** on a host with a second interface, such as Docker's bridge, the client is reset again, as on stock Linux. Each of Linux's handshakes reads a few
  members of each device up to the first such interface. The time was not measured.
- **Test:** `test_request_that_arrived_on_another_interface_is_served_once`.
