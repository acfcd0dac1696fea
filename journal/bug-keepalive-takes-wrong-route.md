# Open: keepalives and refusals ignore a socket's mark and device

- **Found by** a model tester of the server's tables.
- **Symptom:** replies are routed by fwmark or `SO_BINDTODEVICE`, and the default route does not reach the clients. A stale completion then ends the live
  session on its tuple, and a held client hangs instead of being reset after 60 s. From reading, no keepalive is sent under an IPsec policy either.
- **Cause:** `send_reply` takes the likeliest route, and the process counts a keepalive whether or not it could arrive.
- **No fix was built.** Never replacing a connection whose route is ambiguous would hang every reuse of an abandoned tuple on such hosts, also where
  keepalives do arrive. Replying by the arrival path alone would break asymmetric routing.
- **Design:** for an ambiguous route or a bound socket, send a second copy to the neighbour that delivered the completion. That needs a new stage that is
  safe across an upgrade, and a new send path for tunnels and for the verifier of Linux 6.12.
- **Test:** `test_stale_completion_spares_a_session_that_is_routed_by_mark` is an expected failure.
