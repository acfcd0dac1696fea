# `insert` verified a filter that one address bypassed

A model tester of the fleet commands found it. The filter announced only IPv4, so all IPv6 SYNs reached the servers under "Verified" and "OK".

**Cause.** The probes that crossed a filter were counted over all addresses.

**Fix.** Nothing is verified while the latest probes to a service have reached a server without crossing a filter. The insertion is not undone:
that would protect no more, and only the probes may be taking another path. An address that no filter has is exempt, and already has its warning.

**Test.** `NothingIsVerifiedWhileOneAddressBypassesTheFilters`.
