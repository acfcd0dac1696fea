# Under its unit, the server missed iptables-legacy's NAT

A model tester of the package found it. The server was ready, and reset every cookie client of a published port.

**Cause.** Only root can read `/proc/net/ip_tables_names`, and a failure counted as an empty list.

**Fix.** If the list is unreadable, the process goes by the NAT and mangle hooks that the steering program sees on the self-test's path. Asking
iptables for a table would create it, and assuming one would put hooks on every host that has the module.

**Cost.** On such a host, PREROUTING sees the self-test's SYN every 1.5 s, also if the hooks belong to nftables.

**Test.** `test_legacy_nat_is_found_without_root` in tests/linux/kernel/test_kernel_netfilter.py.
