# A filter with a small MTU was ready while it dropped sessions' frames

A model tester of the filter found it. With an MTU of 1,450 and a keyring MSS of 1,410, 20 of 20 sessions got no reply to a 4 KiB message.

**Cause.** Readiness compared the MTU only with the keyring's MSS, which does not bind the sessions that Linux negotiated. The card drops their
frames before the program runs.

**Fix.** Below an MTU of 1,500, a receive length error makes the filter unready for 10 s, so `watch` ejects it. A veth has one counter for those
and for a full ring, which is why the rule does not apply at 1,500 and above.

**Cost.** An overloaded veth with a small MTU is unready too.

**Left.** The frames are lost until the ejection. The card or the router drops them before any program of the filter runs, and a session keeps the MSS that it
negotiated before the insertion, so only a larger MTU or leaving the path helps.

**Test.** `test_frames_above_a_small_mtu_are_reported` in tests/linux/test_xdp_interface.py.
`test_ready_filter_returns_a_full_sized_frame` is an expected failure.
