# Redirected sessions hung after their conntrack entry was lost

A model tester of host setups found it. After `conntrack -F`, 20 of 20 sessions got no reply, without any cookie.

**Cause.** Conntrack picked the connection up again, but the program passed a translated flow only after its entry had seen a reply.

**Fix.** It also passes the segments of an entry that conntrack has picked up, which is established without a reply. Looking for the
translated flow's socket instead missed sessions that NAT forwards to a container.

**Cost.** None.

**Test.** `test_redirected_session_outlives_its_conntrack_entry` in tests/linux/kernel/test_kernel_netfilter.py. The known issues
wrongly said that such a session still hangs beside DNAT, TPROXY or iptables-legacy. None did in 24 setups, with and without a filter or the process;
`test_redirected_session_beside_an_unrelated_rule_outlives_its_conntrack_entry` keeps four.
