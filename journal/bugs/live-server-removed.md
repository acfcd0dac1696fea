# The router removed a live server

The full-size demo showed it (faults-at-peak.md), and a model that read the script found a second path. A server that was silent for a few
seconds lost its sessions.

**Cause.** 3 s without BFD and 3 s without ARP counted as death. Also, the script compared BIRD's sessions with routes from an earlier read,
so a stall of 2 s while a server reconnected looked like a withdrawal. That fits an intermittent failure of
`test_no_fault_of_syntick_or_bird_moves_a_session`, which was not itself reproduced.

**Fix.** A silent server stays for 30 s. Routes are read again after the sessions, and one poll adds at most 2 s to a timeout, or 10 s to
that one. With 2 s, a busy router kept a dead server for over a minute (`test_slow_polls_do_not_delay_the_removal_of_a_dead_server`). A router
cannot tell a longer pause from death, so that still moves the buckets.

**Cost.** A dead host's share of new connections fails for 34 s instead of 7.

**Test.** `test_a_server_that_has_not_withdrawn_keeps_its_buckets[silence]` in tests/linux/test_routing_recovery.py. Also
`test_a_stall_between_two_reads_of_bird_removes_no_server`.
`test_a_server_that_is_silent_for_three_minutes_keeps_its_sessions` is an expected failure. Keeping the buckets for good would fail a dead host's share of
all new connections, and sending only those elsewhere needs state for each connection on the router, which a flood would fill.

**Why no timeout fixes it.** Until a paused server returns, the router has seen exactly what it sees of a dead one, so it treats both alike. If it keeps the buckets,
one dead server of 60 fails 1.7% of the handshakes for good, against the 99% of P4. If it moves them, each bucket soon has sessions on two servers, and can go to only one.
