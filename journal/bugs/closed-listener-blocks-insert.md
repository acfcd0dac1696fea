# `insert` refused for a server that was drained by closing its listener

- **Found by** a model tester of the operator's procedures.
- **Cause.** Only the rule of `service-route drain` made a server count as draining.
- **Fix.** `status` and `insert` ask the router about each unready server, and one that it has withdrawn counts as draining.
- **Cost.** One more route status command, only while a server is unready.
- **Test.** `test_an_unready_server_blocks_an_insertion_only_while_it_is_routed`.

A model tester of that fix found that `watch` restored no filter while most servers were drained in this way. While a filter is ejected, it now asks the router about
the unready servers every 2 s, on a thread (`test_withdrawn_unready_servers_do_not_delay_a_restoration`). While such a server is still routed,
it cannot be told from one whose application has failed, so `insert` refuses.
