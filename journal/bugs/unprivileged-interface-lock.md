# Any local user could keep the filter from starting

A model tester of the guards found it. A process of `nobody` bound the name of the filter's lock, and the filter exited with "another filter is
running".

**Cause.** The lock was an abstract Unix socket, which has no permissions.

**Fix.** The lock is a packet fanout group with room for one member, which needs `CAP_NET_RAW`. A TAP device, as the server has, was rejected
because the filter would then need the tun module. `filter detach` also holds the lock until it has detached the program.

**Cost.** While an older filter's program is attached, its socket name still counts: without that, a model tester of the fix detached a running older filter.

**Test.** `test_an_unprivileged_socket_does_not_keep_the_filter_from_starting` in tests/linux/test_xdp_filter.py, beside `test_a_running_filter_of_the_previous_release_is_left_in_place`.
