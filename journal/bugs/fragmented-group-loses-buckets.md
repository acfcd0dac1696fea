# A loss of carrier moved up to 96 buckets in a fleet of 600 servers

- **Found by** the [work on that fleet's group](../routing.md#600-servers-after-rolling-maintenance).
- **Cause.** A restored group had one member for each run of buckets. Linux cannot dump 4,096 members, so runs beyond 4,000 went to a neighbouring run's server.
- **Fix.** Two steps, both before the route exists. Temporary members first hold pairs of runs. They are then removed, and other members of
  those runs' servers gain their weights, in the order in which Linux assigns free buckets. No known cost.
- **Test.** `test_a_fragmented_group_of_600_servers_is_restored_updated_and_rebalanced` now allows no moved bucket.
