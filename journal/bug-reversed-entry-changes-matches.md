# Open: beside NAT, conntrack matches and `SO_ORIGINAL_DST` are reversed

A model review of the manual's limits found it. For a cookie connection, `SO_ORIGINAL_DST` returns the client's endpoint, a rule on `ct direction` can drop a permitted client, and
a ban on `ct original ip saddr` misses every segment after the SYN.

**Cause.** Linux opens the connection only if conntrack lists the server as its originator.

**Left to try.** [firewall-enforcement.md](firewall-enforcement.md#nat) rejects seven ways to keep the direction. The fix is in Linux: `bpf_sk_assign_tcp_reqsk` must
initialize the port.

**Tests.** Those of tests/linux/kernel/test_kernel_reversed_entries.py are expected failures.
