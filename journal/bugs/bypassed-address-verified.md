# `insert` verified a filter that one address bypassed

A model tester of the fleet commands found it. The filter announced only IPv4, so all IPv6 SYNs reached the servers under "Verified" and "OK".

**Cause.** The probes that crossed a filter were counted over all addresses.

**Fix.** Nothing is verified while the latest probes to a service have reached a server without crossing a filter. The insertion is not undone:
that would protect no more, and only the probes may be taking another path. An address that no filter has is exempt, and already has its warning.

**Test.** `NothingIsVerifiedWhileOneAddressBypassesTheFilters`.

**A later false alarm.** One run showed no route through the filter while `status` printed "OK". After 3 s, `sync-server-groups` restarts a BGP session that has
no IPv6 route, which withdraws the filter for about 1 s and repairs it. A `status` in that interval truly says that the filter is not in the path, and that the fleet works.
