# Two wrong verdicts on a server with two interfaces

A model tester of the fleet commands found both.

**Half of the connections arrived on an interface without a process.** Linux reset 21 of 40 clients while `insert` said "Verified". Any RST
after a probe's SYN-ACK counted as a delivery to a server. If every node has reported and none saw the completion, it is now a loss, so `insert`
undoes and `watch` ejects.
Test: `InsertFailsIfSomeCompletionsMissTheServersProgramAndAreReset`.

**A restart of one interface's process made the other's unready for 30 s.** It had seen handshakes on an interface without a process, and kept that
problem for its whole lifetime. The problem now ends when that interface has a process again.
Test: `test_server_is_not_ready_while_connections_bypass_its_interface`.

**In the first case, the server itself stayed ready.** It reported a bypass only while its own interface got no handshake. Without that condition,
a local container's connections made a healthy server unready, because the `sk_lookup` program sees no TCP header.
After a handshake on another interface, a tcx program there now saves each ACK's numbers for that lookup. The server reports a bypass if
an ACK that found no connection has a valid cookie. The program costs two header reads for each packet of that interface, and ends with the process.
Test: `test_server_is_not_ready_while_some_cookies_bypass_its_interface`.

**That fix blamed an interface whose stopped process's programs opened every cookie,** as a model tester of it found. The sampler ran first, so the steering
program's own lookup counted as Linux's. The sampler now runs last. It misses a packet for which another tcx program has returned a final verdict.
Test: `test_cookies_that_a_stopped_process_opens_on_another_interface_are_no_bypass`.
