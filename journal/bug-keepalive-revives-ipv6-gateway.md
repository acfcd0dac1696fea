# A keepalive revives an IPv6 gateway that fails after the server has read the route

- **Found by** a model tester of [the multipath keepalives](bug-keepalive-takes-dead-multipath-leg.md). It is a cost of that fix, which probes every leg:
  the build before it passed 8 of 8 runs, and stock Linux 4 of 4.
- **Symptom:** after one client reused an abandoned port, 5 to 11 of 20 other clients waited over 0.8 s, in 4 of 4 runs. With the legs in the other order, none did.
- **Trigger:** `ip neighbour` marked a gateway without an entry as `FAILED`. If the entry was valid before, the same script had no slow client, in one run of each order.
  A gateway that fails by unanswered solicitations has not been tested.
- **Likely cause:** Linux sends no notification for that change, so `has_failed_gateway` stays false and the additional leg gets its copy.
  The copy moves the neighbour from `FAILED` to `INCOMPLETE`, which IPv6 selects again.
- **Open:** no fix has been tried. One idea is to read the gateways' states periodically too.
- **Test:** the case `fails_after_start` of `test_keepalive_does_not_revive_a_failed_ipv6_gateway` is expected to fail.
