# A busy machine made the lab's `kill` event invalid

CI showed it, in both sanitized builds of `test_sessions_survive_killed_daemons_and_a_destroyed_filter`: the event ended 1.1 and 1.2 s late.

**Cause.** The runner waited for the process to exit, and a server's exit closes a TAP device, which needs the kernel's RTNL lock.

**Fix.** The event is the signal. The limit of 1 s is unchanged.

**Cost.** None.

**Test.** That one, in tests/linux/test_linux_nodes.py.
