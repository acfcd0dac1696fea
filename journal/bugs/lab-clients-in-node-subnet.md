# The lab blamed Linux nodes for clients in their own subnet

A model tester found it. With `source_prefixes = ["198.18.0.0/15"]`, `lab/run --nodes linux` reported P1, P2 and P4 violated, also for stock Linux.

**Cause.** Each node had 198.18.1.0/24 on its link, so it looked for those clients there, and not behind its gateway.

**Fix.** A node's interface has no address, and its default routes are `onlink`. The first attempt gave it a link-local IPv4 address, which the harness
rightly refuses as outside the lab's networks.

**Test.** `test_clients_may_have_the_addresses_of_the_namespace_labs_server_subnet`.
