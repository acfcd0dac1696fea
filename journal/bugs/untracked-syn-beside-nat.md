# Untracked SYNs beside NAT reset every cookie client

A model tester of host setups found it, with `--syn -j CT --notrack` and an unrelated MASQUERADE rule.

**Cause.** The SYN left no entry to reverse. Conntrack picked the completion up in the client's direction, and NAT detached its request socket.

**Fix.** On a host with NAT, such a handshake gets a reversed entry. The program deletes it again if the rules exempt the other segments too.

**Cost.** Three packets on `lo` for each untracked cookie connection of a host with NAT.

**Test.** `test_untracked_syn_opens_a_connection_beside_nat` in tests/linux/kernel/test_kernel_netfilter.py.
