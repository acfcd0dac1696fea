# A ready server issued no cookie on a redirected port

A model tester of host setups found it: 12,000 forged SYNs left 11,987 conntrack entries, also with `--syn-cookies always`.

**Cause.** A SYN has no conntrack entry yet, so the program examined the listener of its own port, or found none.

**Fix.** The self-test stores the listener that it saw NAT select for each port, and the program examines that one. XDP leaves such SYNs to tc
if their own port has no listener.

**Not fixed** on a host with a DNAT or TPROXY rule that names no other port, address or interface, or with iptables-legacy's `nat` or `mangle` table, unless the port has a listener of its own. A model tester showed that the new cookies reset the
sources that another rule sends to a container. `test_redirected_port_gets_cookies_beside_an_unrelated_rule` is expected to fail for iptables-legacy.

**Cost.** One lookup in a hash map for each SYN whose socket is looked up.

**Test.** `test_redirected_port_gets_cookies` in tests/linux/kernel/test_kernel_netfilter.py.
