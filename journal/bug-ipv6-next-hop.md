# A server lost its IPv6 route for a whole BGP session

A model tester of the routing files found it. After a link flap with duplicate address detection, or a restart of BIRD with a second
address, the server's IPv6 sessions were reset.

**Cause.** BIRD selects the IPv6 next hop of an IPv4 session once. The router took a missing or changed next hop for a withdrawal.

**Fix.** The router keeps a member that answers NDP while its server announces the other family or another next hop. It restarts a server's
session that lacks IPv6, up to three times. A required next hop in router-address.conf was rejected, because BIRD would refuse every
existing file. A model tester of this fix showed the same loss on the filters' link, so those sessions are restarted too, if a server announces IPv6.
**Still open:** a node that boots with a lower address in a second prefix announces only IPv4.

**Cost.** An IPv4-only server's session is restarted three times after each start of sync-server-groups, which moves no bucket.

**Test.** `test_a_server_that_has_not_withdrawn_keeps_its_buckets` in tests/linux/test_routing_recovery.py.
`test_a_filter_whose_session_began_with_a_tentative_address_gets_both_routes` covers the filters.
`test_a_node_with_a_second_ipv6_prefix_announces_both_addresses` is an expected failure.
