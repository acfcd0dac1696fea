# `watch` ejected healthy filters for losses that were not theirs

| Found by | Trigger | Cause | Fix |
|---|---|---|---|
| The [fault runs](../probes.md) | A link behind three filters lost half of all packets, without a flood. | Lasting random loss above 15% ejected any filter. | One of several filters must lose more than a peer. |
| Reading that rule | Players alone overload a sole filter. | Only a flood counted as overload. | So does a node that sheds SYNs. |
| A model tester of the fleet commands | 4 of 12 dead hosts returned, behind plain ECMP: 4 of 5 times. | Their losses were still in the history, and no longer excused. | A host excuses the losses of any range in which it was silent. |
| Further seeds of the simulation | The servers' overload ended. | Controls after the recovery were compared with cookies before it. | Controls count only up to the last refusal. |
| The same | The operator's route was lost, without players. | Duplicates of probes passed for players' SYNs. | SYNs count beyond a tenth of the probes. |

**Cost.** Random loss that all filters share is only reported. **Limit:** a sole filter that sheds nothing, behind a link that loses over 15% at random, still gets one
trial ejection, because a bad cable looks the same. The one ejection after a filter's pause was not reproduced.

**Tests.** `WatchEjectsOnlyTheFaultyFilterBehindAnOverloadedLink`, `WatchKeepsASoleFilterThatPlayersOverload` and `WatchEjectsNoFilterWhenDeadHostsReturn`.
`test_each_fault_is_ejected_within_its_deadline` asserts the manual's deadlines on real nodes.

**Open.** `test_overloaded_link_to_the_servers_does_not_eject_a_sole_filter` shows the limit on real nodes, as an expected failure. No threshold can fix it:
`WatchEjectsAFilterWithALessCommonFault` requires the ejection of a sole filter that loses half of its packets at random, and the probes of both cases have the same
results. A fix needs control probes that reach the servers without the filter, and so a second route in the operator's router. That was not built.
