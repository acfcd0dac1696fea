# An address that was not routed yet made the commands blame every filter

- **Found by** a model tester of the operator's tools, by following the manual's order.
- **Symptom.** After the filters' reload, `status` exited with 1, a new `watch` ejected both filters for 11 s, and `insert` removed them.
- **Cause.** That no server had counted a connection for the address was ignored once a filter had it.
- **Fix.** It also counts while players connect to other addresses. Only a reply, or a record together with a filter's packet count, shows that a probe
  has arrived: with a record alone, `watch` still ejected after a `status`, probably because their probes shared ids.
- **Cost.** While players connect, an address that is lost at all filters and has had no connection since the servers started is only reported as not verified,
  unless probes reached it before the insertion.
- **Still open.** The command must see a player connect. Ignoring the address without players was tried, and failed `WatchAndStatusFindAnAddressThatIsLostAtAllFilters`:
  there, a lost address gives the same probe results. Only the router can tell them apart, and `route_status_command` reports no addresses.
- **Tests.** `AnAddressThatIsNotRoutedYetBlamesNoFilter`, and `test_an_address_that_is_not_routed_yet_blames_no_filter`, with an expected failure for the open case.
