# A tunnel filter whose every send failed was ready

A model tester of the filter found it. Without a route to its router, the filter returned 0 of 500 packets, and `/ready` was 200.

**Cause.** Only the XDP transport compared received with returned frames.

**Fix.** The tunnel gives its sent and refused datagrams to the same `LossDetector`.

**Cost.** One thread that wakes four times a second.

**Test.** `test_a_filter_whose_sends_fail_is_unready` in tests/linux/test_tunnel_client.py.
