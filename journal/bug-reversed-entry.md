# A reversed conntrack entry locked out a reused port, and loses timeout policies

A model tester of host setups found three results of the [reversal](firewall-enforcement.md#nat) that any NAT rule forces.

**Routing by mark.** Conntrack calls a new SYN on such an entry invalid, so the program sent the challenge ACK itself, by a route without the
connection's mark. It now turns the SYN into a keepalive from the client, which Linux answers. Expiring the entry instead would let a late copy of
a SYN stall its own session. `test_port_is_reused_beside_nat_and_routing_by_mark` shows it.

**Still open: the same SYN after `detach`.** Conntrack cannot turn an entry around, so `detach` would have to delete and recreate each one. A
session's packet in between would be rejected, or leave untranslated. That risks live sessions to spare a vanished client another port, so it was not built.

**Still open: timeout policies.** No BPF function attaches one, and a rule attaches one only to an unconfirmed entry, which an inserted one never is.

Both remaining cases are expected failures in tests/linux/kernel/test_kernel_netfilter.py. They end when `bpf_sk_assign_tcp_reqsk` initializes the port.
