# `insert` refused for a server that was drained by closing its listener

- **Found by** a model tester of the operator's procedures.
- **Cause.** Only the rule of `service-route drain` made a server count as draining.
- **Fix.** `status` and `insert` ask the router about each unready server, and one that it has withdrawn counts as draining.
- **Cost.** One more route status command, only while a server is unready.
- **Test.** `test_an_unready_server_blocks_an_insertion_only_while_it_is_routed`.
