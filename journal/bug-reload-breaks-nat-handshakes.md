# A filter's reload broke the handshakes of clients behind a NAT

- **Found by** a model tester of the operator's tools.
- **Symptom.** A service was added to or removed from an inserted filter between two SYNs. On a path of 1.3 s, 100 of 100 clients connected, and then were reset or hung.
- **Cause.** For that service the reload is an insertion or a removal, without the cookie requests and the wait of `insert` and `remove`. The two SYNs get different
  sequence numbers, and the NAT tracks the one that the client did not take.
- **Open.** No fix was tried. A server could start cookies for a service that it gains, but the filter's reload may come much later. A filter could pass an added
  service's SYNs for some seconds and record them, as on standby. A removal needs the servers on cookies.
- **Expected failure.** `test_reload_adds_a_service_to_an_inserted_filter`. No test covers the removal.
