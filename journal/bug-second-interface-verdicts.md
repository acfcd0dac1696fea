# Two wrong verdicts on a server with two interfaces

A model tester of the fleet commands found both.

**Half of the connections arrived on an interface without a process.** Linux reset 21 of 40 clients while `insert` said "Verified". Any RST
after a probe's SYN-ACK counted as a delivery to a server. If every node has reported and none saw the completion, it is now a loss, so `insert`
undoes and `watch` ejects.
Test: `InsertFailsIfSomeCompletionsMissTheServersProgramAndAreReset`.

**A restart of one interface's process made the other's unready for 30 s.** It had seen handshakes on an interface without a process, and kept that
problem for its whole lifetime. The problem now ends when that interface has a process again.
Test: `test_server_is_not_ready_while_connections_bypass_its_interface`.

**Open: in the first case, the server itself stays ready.** It reports a bypass only while its own interface gets no handshake.
`test_server_is_not_ready_while_some_cookies_bypass_its_interface` is an expected failure.

Without that condition the test passed, but a local container's connections to the service made a healthy server unready. `insert` refuses an
unready server, so the attempt was undone. The `sk_lookup` program sees no TCP header, and so cannot tell such a SYN from a filter's completion.
A fix that was not built: after a lookup on another interface, sample that interface's ACKs for the service, and report a bypass
if one has a valid cookie that the steering program has not seen.
