# An address that was not routed yet made the commands blame every filter

- **Found by** a model tester of the operator's tools, by following the manual's order.
- **Symptom.** After the filters' reload, `status` exited with 1, a new `watch` ejected both filters for 11 s, and `insert` removed them.
- **Cause.** That no server had counted a connection for the address was ignored once a filter had it.
- **Open.** Only the router can tell an unrouted address from one that is lost at all filters, and `route_status_command` reports no addresses.
- **First attempt.** Ignoring every address without a counted connection failed `WatchAndStatusFindAnAddressThatIsLostAtAllFilters`.
- **Second attempt, undone.** Ignoring it only while players connect to other addresses [hid a lost address](restart-hides-lost-address.md).
  A model tester of the fleet fixes also found that one connection to a server, such as a check over a temporary route, brought this bug back.
- **Expected failure.** `test_an_address_that_is_not_routed_yet_blames_no_filter`, with and without players.
