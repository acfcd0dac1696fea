# Open: a server that cannot accept cookies keeps its route, and resets a filter's clients

A model review of the manual's limits found it. The server may have failed its self-test, lack the keyring, run an older release, or disagree with the filter's clock.
Until its next self-test, it also issues cookies of its own that fail.

**Cause.** The filter does not know which server gets a client. `insert` refuses such a fleet, but `watch` ejects a filter only if most servers fail.

**Rejected.** Withdrawing the server [resets its sessions](../routing.md). A [spliced handshake](../spliced-handshake.md) works on more hosts, but its
connections depend on the programs for life.

**Left to try.** `watch` could eject the filters while any server is unready and there is no flood. Under a flood, that would expose every server
for the sake of one. A failed open could start a self-test at once, which shortens the interval but cannot recall a cookie.

**Tests.** These are expected failures: `test_filter_client_is_served_after_a_change_of_the_host`, `..._after_a_boot`, `..._whatever_the_clock`,
`..._in_any_order_of_upgrades`, and `test_client_is_served_between_a_change_of_the_host_and_the_next_self_test`.
