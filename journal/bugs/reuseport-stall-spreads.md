# One stalled SO_REUSEPORT listener blocked the others' clients

A model tester of the server found it: with one of four listeners stalled, 44% of the clients were not served.

**Cause.** The program tested the queue of the member that its lookup had found, and TCP then selected again with another hash. A client
needed room in both.

**Fix.** With a wildcard address, a SYN or a completion meets a full queue only if every member's is full. A completion that TCP's choice drops
is held. The first version did so for every group, and half-accepted the clients of a listener with a specific address, whose two hashes are equal.
A model tester of the server showed that a group with a selector program needs it too, because a lookup ignores that program.

**Cost.** A stalled wildcard listener's clients connect and are held, where Linux would drop their SYNs.

**Tests.** `test_stalled_listener_in_a_reuseport_group_blocks_only_its_share`, `test_full_listener_of_a_group_refuses_its_clients_outright`,
`test_selector_of_a_reuseport_group_avoids_a_full_listener`.
