# Beside NAT, conntrack matches and `SO_ORIGINAL_DST` were reversed

A model review of the manual's limits found it. For a cookie connection, `SO_ORIGINAL_DST` returns the client's endpoint, a rule on `ct direction` can drop a permitted client, and
a ban on `ct original ip saddr` misses every segment after the SYN.

**Cause.** Linux opens the connection only if conntrack lists the server as its originator.

**Fix.** Only the opening ACK needs the reversed entry, but two entries for one tuple need two zones, and only a rule can select a zone. The server
now adds that rule in a table of its own. It matches a packet priority, which no packet from the wire has. The ACK gets a temporary entry there, and
the SYN's entry is completed on `lo`. [firewall-enforcement.md](../firewall-enforcement.md#nat) lists the earlier options.

| Other option | Why not (on paper) |
|---|---|
| A table with the owner flag, which `flush ruleset` spares | Loading a saved `nft list ruleset` would fail as a whole. |
| Read the request socket's uninitialized port, and translate the ACK to it and back | It keeps the direction, but a reload between the two rules would open a connection with a wrong port. |

**Cost.** On a host with NAT, every received packet meets one more rule, and a cookie connection has two entries until it is confirmed. Not measured.
The process now also checks the host at each change of the nftables ruleset.

**Still open.** Rules see the opening ACK as a reply, so `ct direction reply drop` hangs its client; the server is now unready then. A ban that
matches `ct original` and spares SYNs drops the client's data, but not that ACK. The whole entry is still reversed in the cases that docs/firewalls.md
lists. Both end when `bpf_sk_assign_tcp_reqsk` initializes the port.

**Tests.** tests/linux/kernel/test_kernel_reversed_entries.py. Those with `parametrize_trigger` are expected failures.

**Without the process, nothing can restore the table.** `flush ruleset` spares only a table whose owner's socket is open, and no BPF function adds a rule or sets a packet's zone.
