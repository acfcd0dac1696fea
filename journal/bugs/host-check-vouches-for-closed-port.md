# `check --host` said "can be protected" for a port that the firewall drops

A model reviewer of the promises found it in the manual.

**Cause.** A refused self-test counts as a pass, because allow lists and bogon lists refuse its addresses on hosts that work.

**Fix.** The command calls such a service "not verified", says why, and exits with 1. A running server's readiness is unchanged. A SYN from
another source could tell a closed port from a bogon list, but not from an allow list, and it would use up the rules' limits.

**Test.** `test_host_check_does_not_vouch_for_a_closed_port` in tests/linux/kernel/test_kernel_netfilter.py.
The expected failure `test_allow_list_hides_no_rule_that_rewrites_the_port` shows a ready server that fails its cookie clients.
