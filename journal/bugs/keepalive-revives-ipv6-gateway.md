# A keepalive revives an IPv6 gateway that fails after the server has read the route

- **Found by** a model tester of [the multipath keepalives](keepalive-takes-dead-multipath-leg.md). It is a cost of that fix, which probes every leg:
  the build before it passed 8 of 8 runs, and stock Linux 4 of 4.
- **Symptom:** after one client reused an abandoned port, 5 to 11 of 20 other clients waited over 0.8 s, in 4 of 4 runs. With the legs in the other order, none did.
- **Trigger:** `ip neighbour` marked a gateway without an entry as `FAILED`. If the entry was valid before, the same script had no slow client, in one run of each order.
  A gateway that fails by unanswered solicitations has not been tested.
- **Cause:** Linux sends no notification for that change, so `has_failed_gateway` stays false and the additional leg gets its copy.
  The copy moves the neighbour from `FAILED` to `INCOMPLETE`, which IPv6 selects again.
- **Fix:** every 250 ms the process looks up the IPv6 gateways of additional legs that are neither resolved nor failed. Linux announces every change of a resolved one.
  The tester's script then had no slow client in 4 runs, against 11 of 20 in 2 of 4.
- **Cost:** one netlink request for each such leg, and none on other hosts. A keepalive in the 250 ms after the command can still revive the gateway.
  The request may wait for the kernel's routing lock, so that wait no longer counts as a stall of the worker.
- **Test:** `test_keepalive_does_not_revive_a_failed_ipv6_gateway`. As an expected failure it could pass by chance: one unrelated neighbour notification was enough.
