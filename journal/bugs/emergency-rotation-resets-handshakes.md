# Open: an emergency rotation or a forced detach resets handshakes in flight

A model review of the manual's limits found it. A server that gets the new key over 5 s after a filter also resets that filter's new clients.

**Cause.** Both commands end the validation of the issued cookies at once.

**No fix is possible for the old cookies.** Without state for each SYN, a genuine one equals one that the leaked key has forged. A planned rotation and
the default `detach` are the variants that wait.

**Nor for a server that gets the key arbitrarily late.** A filter must issue with the leaked key, with the new key, or not at all. The first needs the other servers to go on
accepting forgeries, which is a planned rotation. The second makes cookies that the late server cannot tell from forgeries. The third gives the whole fleet's flood to the servers because of
one node. A longer hold only moves the limit, and delays the reset of lost sessions by as much.

**Tests.** These are expected failures: `test_handshake_in_flight_survives_an_emergency_rotation`, `..._survives_a_forced_detach`, and
`test_filter_client_is_served_in_a_half_delivered_emergency_rotation`.
