# The return of a filter's link failed IPv6 clients

CI showed it, in the namespace lab's `faults` stage on a busy machine: 9 clients failed to connect, at least 2 with "no route to host".

**Cause.** BGP runs over IPv4. By the logs' times, it announced the IPv6 route before the filter answered NDP again. After three solicitations the router
answers the queued SYNs with "address unreachable", which fails `connect()`. Any routed node that misses ARP or NDP has this effect.

**Fix.** The router drops its own such errors about the service's addresses, so the clients retransmit. A second BGP session over IPv6 would also
avoid the delay, but changes every routing file.

**Cost.** A client whose flow maps to a dead server waits until the router removes that server, instead of failing within 3 s.

**Test.** `test_no_client_is_refused_while_a_routed_filter_cannot_be_resolved`.
