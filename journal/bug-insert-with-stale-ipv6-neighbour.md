# `insert` fails after a removed filter's MAC address has changed

Open.

- **Found by** a model tester of hosts' life cycles, after the reboot of a filter whose bond has `fail_over_mac=active`.
- **Symptom:** `insert` sees no IPv6 probe arrive, undoes itself and exits with status 1. Sessions stalled for 1.7 to 5.6 s. The previous release has it too.
- **Cause:** the router's IPv6 neighbour entry keeps the old MAC address. BGP runs over IPv4, so it refreshes only that family's entry.
- **Fix:** none was tried, because the bug was found too late for a review. `filter-route insert` and `restore` should flush the
  entries of a filter's gateways before they unblock it. The test passes if it flushes the IPv6 entry itself.
- **Test:** `test_a_removed_filter_is_inserted_again[changes_mac_address]`, an expected failure.
