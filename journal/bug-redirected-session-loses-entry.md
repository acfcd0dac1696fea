# Redirected sessions hung after their conntrack entry was lost

A model tester of host setups found it. After `conntrack -F`, 20 of 20 sessions got no reply, without any cookie.

**Cause.** Conntrack picked the connection up again, but the program passed a translated flow only after its entry had seen a reply.

**Fix.** It also passes a segment that fits the socket of the translated flow.

**Cost.** One socket lookup for an unknown segment whose entry is translated and unreplied.

**Test.** `test_redirected_session_outlives_its_conntrack_entry` in tests/linux/kernel/test_kernel_netfilter.py.
