# Keepalives and refusals ignored a socket's mark and device

- **Found by** a model tester of the server's tables.
- **Symptom:** replies were routed by fwmark or `SO_BINDTODEVICE`, and the default route did not reach the clients. A stale completion then ended the live
  session on its tuple, and a held client hung instead of being reset after 60 s.
- **Cause:** `send_reply` took the likeliest route, and a keepalive counted even if there was no route at all.
- **Fix:** the process already asks Linux for the route of every class of packet that the rules tell apart. It now keeps all the distinct paths, and those of a
  socket that is bound to the service interface. Each keepalive and RST is sent by all of them. A connection is never replaced if that list may lack its path:
  a route encapsulates, there are over nine paths, or the socket is bound to another device. The completion is refused
  instead. Without any path, as under an IPsec policy, the connection counts as alive.
- **Set aside:** the socket's cached route misses a mark that netfilter sets, and the arrival path misses direct server return.
- **Cost:** uplinks that a connection does not use get copies of these segments. Where the list is incomplete, a client cannot reuse an abandoned
  connection's port until that has timed out: it is reset, or gets no reply if no listed path reaches it.
- **Tests:** `test_stale_completion_spares_a_session_that_is_routed_by_mark`, `test_abandoned_connection_that_is_routed_by_mark_is_replaced`.

**Regression, fixed.** A model tester of this fix reset 10 of 10 clients that reused an abandoned port, with ten unrelated rules whose selectors exceed 64 combinations.
If the rules are too many or unknown, the process now takes every route that covers the client in any table that a rule names. That includes whatever a rule selects.
One query for each rule would not: an earlier rule may capture that query, but not every packet of the later rule.
**Cost:** such a host also sends keepalives and RSTs by routes that others override, and these count towards the nine paths. With `nexthop_compat_mode=0`,
Linux lists no path of a route with a nexthop object, so the list stays incomplete.
**Test:** the row `many_marks` of `test_abandoned_connection_that_is_routed_by_mark_is_replaced`.

**Open.** A model tester showed both remaining cases on a host with 100 rules: with ten more gateways in their tables 4 of 4 clients that reused an abandoned port were reset,
and with `nexthop_compat_mode=0` 4 of 4 timed out. No fix was tried. The first needs more copies of each keepalive, and the second a dump of the nexthop objects.
Two rows of `test_abandoned_connection_is_replaced_on_a_host_with_many_rules` are expected failures.
`test_connection_with_unknown_paths_is_kept_and_the_new_client_is_reset` shows the refusal that protects the session.
