# Keepalives took only a multipath route's dead leg

- **Found by** a model tester of [the keepalives' routes](bug-keepalive-takes-wrong-route.md).
- **Symptom:** two stale segments ended 8 of 8 idle sessions without timestamps, with no outage. The first gateway of the replies' route answered no ARP.
- **Cause:** the server listed one leg of each route. Linux avoided that leg (`fib_multipath_use_neigh`), so the session worked, but its peer got no keepalive.
- **Fix:** the other legs are listed too, after one leg of each route.
- **Cost:** each leg gets a copy of the server's keepalives and RSTs. Legs beyond the ninth path are left out, and do not prevent a replacement:
  otherwise every host with a wider route would reset the clients that reuse a port. The bug remains if all the listed legs are dead.
- **Test:** `test_stale_completions_spare_a_session_beside_a_dead_multipath_gateway`.
