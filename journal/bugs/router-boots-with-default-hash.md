# A router whose link came up late restored its buckets with the default hash

A model tester of hosts' boots and upgrades found it. Up to 58 of 200 sessions were reset at a reboot of the router, despite a fixed seed.

**Cause.** configure-router set the hash last, and failed earlier if "servers" had no address yet. When the address came, sync-server-groups
restored the groups before it ran that script again. A router that already forwarded sent flows to other servers in between.

**Fix.** The script sets the hash first, which needs no interface.

**Cost.** In a rollout, the hash changes even if the script then fails.

**Test.** `test_a_router_whose_link_has_no_address_yet_gets_its_hash_policy` in tests/linux/test_routing_recovery.py.
