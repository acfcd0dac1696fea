# A server's join cancelled a concurrent `--rebalance`

- **Found by** a model tester of the fleet fixes.
- **Symptom.** `--rebalance` exited with 0, and left the idle server idle.
- **Cause.** It set the group's `unbalanced_timer` and waited for 2 s without the lock. Each write by the running script resets that timer.
- **Fix.** It holds the lock until it has moved and counted the buckets. The timer is 50 ms, and has expired before it is set, so Linux moves them during that request.
- **Set aside.** Holding the lock for 2 s for each address could let a suspension expire.
- **Cost.** The running script waits 0.1 s longer for each address.
- **Test.** `test_a_rebalance_is_complete_when_it_releases_the_lock`.
