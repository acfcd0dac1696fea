# An address that was lost at all filters went unnoticed

A model tester of the fleet commands found it. If the filters stopped receiving one address after their insertion, or before `watch`
started, its sessions hung, nothing was ejected, and `status` exited with 0 and blamed the operator's route.

**Cause.** Probes alone cannot tell that loss from the loss of the operator's own route to the address.

**Fix.** A filter's `/status` counts packets for each address. If for 2 s no filter counts any and no probe arrives, while probes to
other addresses do, `status` fails and `watch` ejects the filters. If the probes fail without filters too, the ejection is not repeated.
An address that was added while `watch` ran counts only once it has been reached, because it is configured before it is routed.

**Failed attempts.** With two commands running, about one lost probe in 700 shared its id with the other command's probe, and that record ended the
outage. Comparing the records' source hashes did not help: without a reply in that family, a NAT cannot be ruled out. A record now ends an outage
only if the filters' counts grew too.

**Cost.** If the operator's route to an address without new players is lost, or an address is withdrawn while the servers still list it, `watch`
ejects the filters once, for 10 s. `status` then fails, and names both possible causes. An older filter has no such counts, and is not judged by them.

**Tests.** `WatchAndStatusFindAnAddressThatIsLostAtAllFilters`, `WatchEjectsOnceIfItsOwnRouteToAnAddressWithoutPlayersIsLost` and
`StatusBlamesItsOwnRouteIfPlayersReachTheAddress`.
