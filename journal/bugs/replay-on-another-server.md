# Without `peer`, another server serves a replayed first request again

A model review of the manual's limits found it. It takes a copy of a connection's first segment within the cookie's validity, and a router that has moved the flow.
A reboot, the upgrade from 0.2.0 or an eviction from the replay memory has the same result on one server.

**Cause.** Each server remembers only its own completions.

**No fix is possible without messages.** Every server must accept any genuine cookie. To the second one, the copy equals the
completion of a handshake that the router moved.

**Mixed streams.** A model tester moved 10 silent sessions before their first request. The second server opened each with the same initial sequence number,
both servers sent a message, and every client read a mixture of the two without an error. The cause is the same.

**Tests.** The `test_without_peer_*` tests of `test_kernel_cookie_validity.py` assert both results. With `peer`, the
[session directory](../session-directory.md) sends the copy to the server that has seen the completion.
