# Behind NFQUEUE, a duplicated request was served twice

A model tester of host setups found it, for 20 of 20 clients. `detach` also succeeded while a filter's cookies were opening connections.

**Cause.** The confirming copy overtakes the queued completion and finds no connection, so the completion was recorded only as attempted. That
record admits data, and `detach` did not count it.

**Fix.** A segment that fits a connection without received data records it, if its completion was attempted. `detach` counts attempts too.

**Cost.** After a host's first failed opening, one lookup in the replay set for each segment of a connection that has received no data. Behind
NFQUEUE, a cookie connection still waits for a retransmission.

**Tests.** `test_request_behind_nfqueue_is_not_served_twice` and `test_detach_refuses_while_cookies_arrive_through_nfqueue` in
tests/linux/kernel/test_kernel_netfilter.py.
