# The router's configuration was lost with an interface's restart

A model tester of the routing files found it. "Packet too big" missed its server, and large responses hung.

**Cause.** Linux deletes an interface's neighbours and routes when it goes down, and configure-router ran only at boot. `flush ruleset` and
deleted rules had the same effect.

**Fix.** sync-server-groups reads that state every second, and runs configure-router until a run changes nothing.

**Cost.** Six short processes per second on the router.

**Test.** `test_the_configuration_of_the_router_is_restored` in tests/linux/test_routing_recovery.py.
