# After the servers' restart, an address that was lost at the filters counted as unrouted

- **Found by** a model tester of the fleet fixes.
- **Symptom.** `status` exited with 0 and a new `watch` ejected nothing, while 40 of 40 IPv6 clients failed and 20 of 20 sessions hung.
- **Cause.** The fix for an [unrouted address](unrouted-address-blames-filters.md) ignored an address without a counted connection, and a restart resets that counter.
- **Fix.** That change is undone. A lasting outage with a healthy status is worse than one ejection in a procedure that the operator is running.
- **Set aside.** A persistent counter changes a map's layout, and a reboot still resets it.
- **Cost.** The unrouted address blames the filters again, also while players connect.
- **Test.** `WatchAndStatusFindALostAddressThatHasHadNoConnection`.
