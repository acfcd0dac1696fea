# Open: the router moves sessions to other servers, which reset them

A model review of the manual's limits found it. The router keeps no state for a flow, so any change of its hash or of a bucket's server moves sessions.

**`--rebalance`, rollout step 4 and plain ECMP cannot be fixed in a stateless router.** Its server is a function of the 5-tuple. Each of these exists to change
that function, and a session's packet has the same kind of 5-tuple as a new connection's. Telling them apart takes
[a load balancer](../server-reboot.md#its-share-of-the-buckets). [A reboot](router-reboot-changes-hash.md) and
[a loss of carrier](fragmented-group-loses-buckets.md) need not change the function, and no longer do.

**An insertion with a hash of more than the 5-tuple.** Of Linux's policies, only 1 gives a returned packet another hash. `filter-route` now refuses it, and the
example's `insert_command` checks before any filter announces, at the cost of one more `ssh`. Routes that are changed by other means are not checked:
probes show a moved flow only once traffic crosses the filter, when sessions have moved too. Undoing the insertion then was not built.

**"Packet too big" beyond 1,000 a second** is not broadcast and may miss its server, so a large response stalls. Without the limit, an ICMP flood would reach
every server, and a limit for each source does not hold against forged ones. Tried: nftables gives such an error the quoted connection's 5-tuple in
`prerouting`, and restores it in `forward`, so that it hashes to its own server. All errors still reached one server. Linux 7.3 ends a rule at a write to the
IP protocol field, as counters before and after it showed, and the hash has no ports for ICMP.

**Tests.** `test_insert_changes_no_route_while_the_router_would_move_sessions`. tests/linux/test_moved_flows.py has expected failures for a rebalance, the
rollout, a route added by hand with policy 1, and the ICMP limit.
