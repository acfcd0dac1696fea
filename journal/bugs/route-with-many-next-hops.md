# A route with many next hops makes the server unready

- **Found by** a model tester of the server.
- **Symptom:** "cannot look up a route: Message too long" with any route of 250 IPv4 or 160 IPv6 next hops. 200 and 128 pass.
- **Cause:** the lookup fails with EMSGSIZE every time, but src/base/route.cpp treats that error as temporary.
- **Fix:** `look_up_route` then asks for the one next hop that Linux selects, as it does with `nexthop_compat_mode=0`.
- **Cost:** replies, keepalives and resets for such a prefix take only that next hop.
- **Test:** `test_server_is_ready_beside_a_route_with_many_next_hops`.
