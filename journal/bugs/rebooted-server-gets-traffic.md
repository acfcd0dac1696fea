# A server that rebooted within 34 s got traffic before it announced

A model tester that recorded clients' requests found it. Behind a filter, the server reset clients until it had the keyring. If its BGP session
came up over 6 s before its route, the router took that for a withdrawal, and reset the sessions that it had accepted meanwhile.

**Cause.** A regression from live-server-removed.md. A silent server keeps its buckets for 30 s, and they delivered again as soon as the host
answered ARP.

**Fix.** After 3 s without a route and without ARP or NDP, which used to remove a server, sync-server-groups suspends it: an nftables rule drops the
service's packets to that gateway until the server announces or is removed. The buckets stay, so a paused server keeps its sessions. The rule's
set expires after 10 s, so a dead script blocks no server.

Rejected: a rule on the server from boot to announcement, which cannot tell a boot from a rollout under load, and a removal when BGP returns without
a route, which races with the application's start.

**Cost.** A server that was cut off resumes when its BGP session does, some seconds after its link.
The router runs `nft` every 3 s during a suspension.

**Second fix.** The router misses a reboot within about 7 s or of the only server, and forgets a suspension when its script restarts. So the server got a rule
after all: `service-route boot` drops the service's packets until the announcement, for at most 180 s. Its unit runs before the network, and a host that
has the service address already, as in a rollout, gets no rule. The self-test's sources are exempt. A client of such a server waits for a retransmission.
Tests: `test_a_booted_server_resets_no_client_although_the_router_suspends_nothing`, and tests/drivers/test_routing_units.py for the unit.

**Test.** `test_a_server_that_reboots_before_its_removal_gets_no_client_until_it_announces` in tests/linux/test_routing_recovery.py.
Its fast reboot without that unit, as on a container's host without `service-route-watch`, remains an expected failure.
