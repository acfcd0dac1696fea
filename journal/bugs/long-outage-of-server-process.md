# Open: a server without its process hangs held clients, keeps a revoked key, and later resets cookies

A model review of the manual's limits found it.

**Cause.** Only the process submits held completions, reads the keyring and renews the lease of 16 minutes.

**Left to try.** For held clients, a delaying qdisc on a private device ([held-completions.md](../held-completions.md)). The program could derive slot keys
itself and need no lease, but it would then accept a revoked key indefinitely. A shorter lease does the opposite, so no length fixes both.

**Tests.** These are expected failures: `test_held_client_is_greeted_after_a_stall`, `test_revoked_key_opens_no_connection` and
`test_filter_client_is_served_without_the_process`.
