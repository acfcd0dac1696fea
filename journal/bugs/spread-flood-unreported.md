# `status` named no flood that was spread over the servers

- **Found by** a model tester of the operator's tools.
- **Symptom.** With 12,000 SYN/s on 8 servers and no filter, `status` printed "Flood: none", and `watch` logged the flood's end at `remove`.
- **Cause.** Each node applied the threshold of 2,000 packets/s, and `sum_floods` added only the floods that they named.
- **Fix.** Each node reports `excess_rates`, and `list_fleet_floods` applies the node's rule to their sums. A node subtracts its probes, which reach 6,000 per second in a large fleet.
  The waits of `insert` and the judgement of losses still use `sum_floods`, because such a flood overloads no node.
- **Cost.** Up to 45 KB more in `/status` with 256 flooded services, so the commands accept 320 KiB instead of 256.
- **Tests.** `test_status_names_a_flood_on_the_servers`, `ReportsOneFloodWhileItIsSpreadOverTheServers`, `ReportsTheExcessRateBelowTheThresholdWithoutProbes`.
