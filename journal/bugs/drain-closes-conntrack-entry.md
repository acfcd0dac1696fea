# A late copy of a SYN ended a session of a draining server

A model tester that recorded clients found it. Behind a firewall that accepts new connections only by a SYN, 10 of 10 idle sessions hung.

**Cause.** The drain's rule came after conntrack, and `reject` moves the packet's entry to CLOSE, which expires after 10 s.

**Fix.** The rule has the priority `raw`. Conntrack then sees only the reset, which is outside the session's window.

**Cost.** A firewall that drops invalid outgoing packets drops these resets, so its new clients time out instead of being refused.

**Test.** `test_a_late_copy_of_a_syn_ends_no_session_of_a_draining_server` in tests/linux/test_routing_recovery.py.
