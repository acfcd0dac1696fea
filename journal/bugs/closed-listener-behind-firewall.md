# Behind a filter and a stateful firewall, the clients of a closed listener hung

A model tester that checked its clients' records found it. While an application restarted, 30 of 30 clients that wait for a greeting were neither served nor reset.

**Cause.** Without a listener and without NAT, the completion went straight to Linux for a reset. The rules dropped it, because they had not seen its SYN.

**Fix.** With conntrack, the rules see the SYN first. A held completion that is refused gets the program's own RST.

**Cost.** On such a host, segments for a closed port are checked for a cookie.

**Test.** `test_client_of_a_closed_listener_is_reset_through_a_stateful_firewall` in tests/linux/kernel/test_kernel_netfilter.py.
