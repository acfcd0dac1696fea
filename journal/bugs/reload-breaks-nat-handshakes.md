# A filter's reload broke the handshakes of clients behind a NAT

Superseded in 0.4.0 by [one sequence number](../one-sequence-number.md).

- **Found by** a model tester of the operator's tools.
- **Symptom.** A service was added to or removed from an inserted filter between two SYNs. On a path of 1.3 s, 100 of 100 clients connected, and then were reset or hung.
- **Cause.** For that service the reload is an insertion or a removal, without the cookie requests and the wait of `insert` and `remove`. The two SYNs get different
  sequence numbers, and the NAT tracks the one that the client did not take.
- **Open.** A server could start cookies for a service that it gains, but the filter's reload may come much later.
- **Attempt, not kept.** As a prototype, the reload also put the filter on standby, where it passes and records SYNs. The added service's client was served, and the removed one's still failed.
  Standby covers the whole node, so it would move the other services' handshakes and their flood to the servers. Standby for one service changes the BPF program's state, and was not built.
  A removal needs the servers on cookies, which only the fleet commands can request.
- **Expected failure.** `test_reload_changes_the_services_of_an_inserted_filter`, for an addition and a removal.
