# `notrack` on a bridge's port does not last for a cookie's handshake

A model tester of the bridge fixes found it. With `notrack` in a port's ingress chain or in the `bridge` family, and a firewall that accepts the service by `ct state untracked`,
every cookie client was reset or hung. The server was ready. The same rule in PREROUTING of the `inet` family works.

- **Likely cause, not traced:** the completion is requeued on the bridge, above those rules, and loses its untracked state. The self-test's starts there too.
- **Open:** no fix has been tried. The requeued completion could keep that state, or the server could be unready for such a rule.
- **Test:** the expected failure `test_untracked_service_on_a_bridge_serves_cookie_clients`.
