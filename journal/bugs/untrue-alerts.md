# One alert fired on a healthy fleet, and none for an unreachable router

A model tester of the fleet commands found both, with a real Prometheus.

**`SyntickConnectionsFailing` fired below 30 connections/s,** because a filter counts about 50 probes a second as valid completions. Nodes now export
`syntick_probe_packets_total`, and the rule subtracts half of it. A label of their own would have changed the packet path, and the counts that older commands
correct themselves.

**While its route commands failed, `watch` exported the last routes for ever.** It now exports `unknown`, and `SyntickRouteCommandsFailing` fires. Its
decisions still use the last states, without which it would forget an ejection.

**Tests.** `test_each_fault_fires_its_own_alert` and `test_watch_exports_no_route_while_it_cannot_read_them`.
