# Keepalives took only a multipath route's dead leg

- **Found by** a model tester of [the keepalives' routes](keepalive-takes-wrong-route.md).
- **Symptom:** two stale segments ended 8 of 8 idle sessions without timestamps, with no outage. The first gateway of the replies' route answered no ARP.
- **Cause:** the server listed one leg of each route. Linux avoided that leg (`fib_multipath_use_neigh`), so the session worked, but its peer got no keepalive.
- **Fix:** the other legs are listed too, after one leg of each route.
- **Cost:** each leg gets a copy of the server's keepalives and RSTs. Legs beyond the ninth path are left out, and do not prevent a replacement:
  otherwise every host with a wider route would reset the clients that reuse a port. The bug remains if all the listed legs are dead.
- **Test:** `test_stale_completions_spare_a_session_beside_a_dead_multipath_gateway`.

A model tester of this fix found two regressions.

**A keepalive revived a dead IPv6 leg.** After one port reuse, 13 of 20 other clients waited over 0.8 s. The copy moved the neighbour from `FAILED` to `INCOMPLETE`, which IPv6 selects again.
An additional leg now gets no IPv6 copy while its neighbour is `FAILED`. While the process is down, the last known state applies.
Test: `test_keepalive_does_not_revive_a_failed_ipv6_gateway`.

**Distinct multipath routes filled the 4,096 next hops.** With 800 routes of 8 legs, clients on reused ports hung, and a new default route got no cookies.
Every list is now stored without its additional legs first, and these are added, shortest prefix first, while half of the table is free. The remaining routes keep one leg, and so the original bug.
Test: `test_many_multipath_routes_leave_room_for_other_routes`.
