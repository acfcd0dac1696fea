# An insertion that cut off one address was kept

A tester of the fleet commands found it. With a filter that lacked the servers' IPv6 address, or whose firewall dropped neighbour
discovery, every IPv6 session hung while `insert` exited with 0 and `watch` ejected nothing.

**Cause.** Only the filter's services were probed, and an address that no probe reached was taken for a route that the operator's machine had lost.

**Fix.** Every address of the servers is probed. If probes reached one without a filter, and none has arrived since the insertion, the
filters are at fault. **Cost:** if the operator's route is lost within 3 s of an insertion, that insertion is undone.

**Tests.** `InsertFailsIfOneAddressIsLostOnTheWayToAllFilters` and `WatchEjectsAllFiltersIfOneAddressIsLostSinceTheirInsertion`.

A loss that begins at another time is in [address-lost-later.md](address-lost-later.md).
