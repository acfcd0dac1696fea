# A route with many next hops makes the server unready (open)

- **Found by** a model tester of the server.
- **Symptom:** "cannot look up a route: Message too long" with any route of 250 IPv4 or 160 IPv6 next hops. 200 and 128 pass.
- **Cause:** the lookup fails with EMSGSIZE every time, but src/base/route.cpp treats that error as temporary.
- **No fix was attempted.** The reply routes could leave such a prefix to Linux. The lookup's other callers must not take it for unreachable.
- **Expected failure:** `test_server_is_ready_beside_a_route_with_many_next_hops`.
