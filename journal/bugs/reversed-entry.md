# A reversed conntrack entry locked out a reused port, and lost timeout policies

A model tester of host setups found three results of the [reversal](../firewall-enforcement.md#nat) that any NAT rule forces.

**Routing by mark.** Conntrack calls a new SYN on such an entry invalid, so the program sent the challenge ACK itself, by a route without the
connection's mark. It now turns the SYN into a keepalive from the client, which Linux answers. Expiring the entry instead would let a late copy of
a SYN stall its own session. `test_port_is_reused_beside_nat_and_routing_by_mark` shows it.

**The same SYN after `detach`, and timeout policies.** Both work now that a connection [keeps its SYN's entry](reversed-entry-changes-matches.md):
`test_port_is_reused_beside_nat_after_detach` and `test_timeout_policy_applies_beside_nat` in tests/linux/kernel/test_kernel_netfilter.py.
