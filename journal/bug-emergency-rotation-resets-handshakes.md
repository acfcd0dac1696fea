# Open: an emergency rotation or a forced detach resets handshakes in flight

A model review of the manual's limits found it. A server that gets the new key over 5 s after a filter also resets that filter's new clients.

**Cause.** Both commands end the validation of the issued cookies at once.

**No fix is possible for the old cookies.** Without state for each SYN, a genuine one equals one that the leaked key has forged. A planned rotation and
the default `detach` are the variants that wait.

**Left to try.** For new clients, an emergency could stage the new key before it activates it, or hold a completion for longer than 5 s. The first
keeps the leaked key valid for that step, and the second delays the reset of lost sessions.

**Tests.** These are expected failures: `test_handshake_in_flight_survives_an_emergency_rotation`, `..._survives_a_forced_detach`, and
`test_filter_client_is_served_in_a_half_delivered_emergency_rotation`.
