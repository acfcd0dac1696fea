# A restart of systemd-networkd reset a server's sessions

A model tester of Debian 13 guests found it. All sessions were reset, and the server stayed out of the path.

**Cause.** networkd deletes routes that it did not create, and `service-route watch` set routes only when its own state changed.

**Fix.** `networkd.conf` exempts foreign routes, rules and nexthops. `service-route` records the desired state in /run, and `watch` restores
a deleted route within 3 s. The router waits 6 s instead of 2 before it acts on a withdrawal.

**Cost.** A withdrawal takes effect 4 s later. `drain` waits 8 s for it, so that the host may stop as soon as the command returns.

**Test.** `test_a_server_that_has_not_withdrawn_keeps_its_buckets[deleted_routes]` in tests/linux/test_routing_recovery.py. The tester's
guest case passes; the project has no guest test of networkd yet.
