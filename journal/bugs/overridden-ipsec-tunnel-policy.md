# An overridden IPsec tunnel policy makes the server unready

- **Found by** a model tester of the server.
- **Symptom:** the server reports a tunnel policy although a bypass policy of higher priority exempts the service.
- **Cause:** `list_ipsec_clients` ignores priorities.
- **Fix:** the check omits a tunnel policy if, for each service, one inbound bypass of higher priority covers all its clients and the service's ports.
- **Cost:** none. A bypass with a mark, a device, a source port or a security context does not count, nor do several that cover a tunnel only together.
- **Test:** `test_server_is_ready_if_a_bypass_policy_overrides_an_ipsec_tunnel`.
