# Blackhole routes for bogons turned a server's cookies off

A model tester of host setups found it. With `--syn-cookies always`, 20 of 20 SYNs went to Linux on a ready server.

**Cause.** The process asks Linux for the route of one address in each prefix. It tried three documentation addresses, and a bogon list covers them all.

**Fix.** It skips each longer prefix that covers its candidate, until an address is free.

**Cost.** One search for each skipped prefix, when the routes change.

**Test.** `test_blackhole_routes_for_bogons_leave_cookies_on` in tests/linux/kernel/test_kernel_netfilter.py.
