# An overridden IPsec tunnel policy makes the server unready (open)

- **Found by** a model tester of the server.
- **Symptom:** the server reports a tunnel policy although a bypass policy of higher priority exempts the service.
- **Cause:** `list_ipsec_clients` ignores priorities.
- **No fix was attempted.** It could omit a policy whose clients and services another one of higher priority covers.
- **Expected failure:** `test_server_is_ready_if_a_bypass_policy_overrides_an_ipsec_tunnel`.
