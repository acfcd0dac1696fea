# Open: another server serves a replayed first request again

A model review of the manual's limits found it. It takes a copy of a connection's first segment within the cookie's validity, and a router that has moved the flow.
A reboot, the upgrade from 0.2.0 or an eviction from the replay memory has the same result on one server.

**Cause.** Each server remembers only its own completions.

**No fix is possible.** Every server must accept any genuine cookie, and servers exchange no messages. To the second one, the copy equals the
completion of a handshake that the router moved.

**Test.** `test_replayed_request_is_served_once` is an expected failure.
