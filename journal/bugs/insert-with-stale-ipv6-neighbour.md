# `insert` failed after a removed filter's MAC address has changed

- **Found by** a model tester of hosts' life cycles, after the reboot of a filter whose bond has `fail_over_mac=active`.
- **Symptom:** `insert` sees no IPv6 probe arrive, undoes itself and exits with status 1. Sessions stalled for 1.7 to 5.6 s. The previous release has it too.
- **Cause:** the router's IPv6 neighbour entry keeps the old MAC address. BGP runs over IPv4, so it refreshes only that family's entry.
- **Fix:** before it lets a filter in, `filter-route` deletes each IPv6 entry of the filters' link whose MAC address no IPv4 entry has. No known cost.
- **Test:** `test_a_removed_filter_is_inserted_again`.
