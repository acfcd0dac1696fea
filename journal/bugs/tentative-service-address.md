# `configure-server` returned before the IPv6 service address was usable

A model tester that recorded clients found it. On a busy machine, 7 of 210 immediate binds failed.

**Cause.** An address is tentative until a kernel worker has run, even on `lo`.

**Fix.** The address has `nodad`.

**Cost.** None.

**Test.** `test_the_ipv6_service_address_is_never_tentative` in tests/linux/test_routing_recovery.py.
