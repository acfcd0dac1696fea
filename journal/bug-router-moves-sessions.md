# Open: the router moves sessions to other servers, which reset them

A model review of the manual's limits found it. The router keeps no state for a flow, so any change of its hash or of a bucket's server moves sessions.

| Trigger | Left to try |
|---|---|
| `--rebalance`, rollout step 4, or a change of servers with plain ECMP | Nothing without [a load balancer](server-reboot.md#its-share-of-the-buckets). |
| A reboot of the router | `configure-router` could store a random seed at its first run. On a live router, that moves every session once. |
| An insertion with a hash of more than the 5-tuple | `insert` could compare the servers that the same probes reach before and after, and undo itself. Some sessions would be reset by then. |
| A loss of carrier with 600 servers | A restored group would need more members than [Linux can dump](routing.md#600-servers-after-rolling-maintenance). |

Beyond 1,000 a second, "packet too big" is no longer broadcast and may miss its server, so a large response stalls. Without the limit, an ICMP flood would
reach every server. Left to try: a limit for each source.

**Tests.** tests/linux/test_moved_flows.py has expected failures for a rebalance, the rollout, a new seed, hash policy 1 and the ICMP limit.
Plain ECMP and the loss of carrier have none.
