# Open: whoever has the secret can end a session whose client is silent

- **Found by** a model review of the promises, from reading `DeferralHandler::probe_connection`.
- **Cause:** a connection is replaced if its peer answers no keepalive for 1 s and [the new client sends another segment](outage-ends-probed-session.md). A holder of the secret can
  forge both the completion and that segment, because a keepalive carries no nonce.
- **No fix was tried.** Replacing no connection would hang every client that reuses an abandoned connection's port.
- **Expected failure:** `test_session_survives_two_segments_that_the_secret_can_forge`. It takes their cookie from an earlier attempt instead of computing it.
