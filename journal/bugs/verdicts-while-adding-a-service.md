# Wrong verdicts while the servers had a service ahead of the filters

A model tester of the operator's procedures found both, by following the manual's order.

| Symptom | Cause | Fix |
|---|---|---|
| For a new, unrouted address, `status --service` blamed every filter, and `insert` under a flood undid itself. | Only a `watch` that had seen the reload knew that the address was new. | An address that no filter has and no probe has reached is no filter's fault if `--service` names it, or if other probes arrived before the insertion. |
| `status` printed OK for a new port that the firewall dropped. | A port that the filters lack is not probed, and that was no gap. | `status` says "Not verified", and names the port. |

A model tester of that fix found that a `watch`, `insert` or plain `status` that started with the filters in the path still blamed them. Now they do so only if a server has
counted a connection for the address, which shows that it was routed. The cost: a diverted address that no filter has and that has never worked gives the same
probe results as an unrouted one, so it is only reported as not verified.

**Tests.** `test_an_address_that_only_the_servers_have_yet_blames_no_filter` and `test_status_does_not_verify_a_port_that_it_has_not_probed`.
