# BIRD exited at boot and was not restarted

A model tester of Debian 13 guests found it. The server never entered the path.

**Cause.** BIRD started before eth0 had an address for its router id, and Debian's unit does not restart it after an error status.

**Fix.** The drop-in restarts it every second, without a limit.

**Cost.** An invalid configuration is logged every second.

**Test.** tests/drivers/test_routing_units.py.
