# A server that joined reset silent sessions on a quiet address

- **Found by** a model tester of the operator's procedures: 51 to 69 of 200 sessions that had been silent for 125 s, at 20 connections/s.
- **Cause.** Linux gives a new member the buckets that have had no packet for the group's idle timer, which was 120 s. The router has no state for a flow, so it cannot
  tell an empty bucket from one with a silent session. The same timer let Linux move other servers' buckets when one left and the shares were rounded anew.
- **Fix.** The timer is 49 days, and `sync-server-groups` sets it on the groups that it finds at its start. A bucket that has had no packet since it was filled
  still moves, since it has no session. That is untrue of a restored group, which used to admit no server for 120 s. Now 65,535 route lookups
  mark all its buckets as used before its first change. They use a route of their own, because a lookup of the service may find a filter.
- **Wrong guess.** A year fits the netlink attribute, but Linux keeps the timer in 32 bits of ticks, and read back 166 days at 250 Hz.
- **A race that the lookups widened.** A join that overlapped `--rebalance` overwrote its group, and left the server idle
  (`test_rebalance_adds_a_server_to_a_restored_group_without_a_state_file`). Both now read and write a group under one lock.
- **Not built.** Servers that report their sessions' buckets to the router would let a returning server take the empty ones.
- **Cost.** A returning server now stays idle on a quiet address too, as it did under load, until another leaves or `--rebalance` runs. `status` names it.
  The lookups take 0.16 s for an IPv4 group, once after each restoration or start of the script. A bucket without any packet for 49 days still moves.
- **Tests.** `test_silent_sessions_survive_the_return_of_a_server`, `test_silent_sessions_survive_a_join_of_a_restored_group_behind_a_filter` and
  `test_an_upgrade_replaces_the_idle_timer_and_moves_no_bucket`.
- **Expected failure,** for the cost: `test_a_server_that_joins_a_quiet_address_gets_buckets`.
