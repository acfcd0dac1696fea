# `insert` took unknown counts for stopped connections

A model tester of the key commands found two cases of "the servers have stopped opening connections" while every client was served.

| Trigger | Cause | Fix |
|---|---|---|
| An emergency rotation during the route command | `insert` kept its first master copy, so no node authenticated, and missing counts were taken for zero. | It rereads the copy at each poll, and starts over if the keys were replaced. A poll without any server's counts is no evidence. |
| A 0.2.0 filter and no players | That release counts probes as players' completions, while the servers' probes are subtracted. | The completions of a node that reports no probes are ignored while probes are sent. |

**Tests.** `test_insert_survives_an_emergency_rotation_during_its_route_command`, `KeepsAFilterWhileTheServersCountsAreUnknown` and
`KeepsAnOlderFilterThatCountsProbesAsPlayers`.
