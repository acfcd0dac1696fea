# A server lost its IPv6 route for a whole BGP session

A model tester of the routing files found it. After a link flap with duplicate address detection, or a restart of BIRD with a second
address, the server's IPv6 sessions were reset.

**Cause.** BIRD selects the IPv6 next hop of an IPv4 session once. The router took a missing or changed next hop for a withdrawal.

**Fix.** The router keeps a member that answers NDP while its server announces the other family or another next hop. It restarts a server's
session that lacks IPv6, up to three times. A required next hop in router-address.conf was rejected, because BIRD would refuse every
existing file. A model tester of this fix showed the same loss on the filters' link, so those sessions are restarted too, if a server announces IPv6.
For a node with a lower address in a second prefix, `service-route` sets its address in `LINK_PREFIXES` as the route's `src`, which BIRD announces as the next hop.

**Tried for that, and set aside.** On the router, give each IPv6 channel `gateway recursive`, an `igp table` with only
`route ::/0 via "INTERFACE"`, and an import filter that sets `gw = bgp_next_hop` for a next hop in the link's prefix. With BIRD 2.0.12, such a
filter was then routed through its link-local address, and an ordinary one as before. But BIRD cannot reconfigure the channel in place, so
`birdc configure` restarts every session: the filter left the path for 1.1 s, and returned without the wait of `insert`. Every upgrade would
pay that, although filters may stay inserted during one.

**Cost.** An IPv4-only server's session is restarted three times after each start of sync-server-groups, which moves no bucket.

**Test.** `test_a_server_that_has_not_withdrawn_keeps_its_buckets` in tests/linux/test_routing_recovery.py.
`test_a_filter_whose_session_began_with_a_tentative_address_gets_both_routes` covers the filters.
`test_a_node_with_a_second_ipv6_prefix_announces_both_addresses` covers the second prefix.
