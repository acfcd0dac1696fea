# An XDP filter's loss report waits for the RTNL lock

A model tester of repeated test runs found it. In a Linux 6.12 guest that deleted 400 bridges of another namespace, a filter that lost every frame
stayed ready for 4.86 and 3.71 s, against 1.24 and 1.10 s without the deletion.

**Cause.** `LinkMonitor::update_report` dumps the links and calls ethtool before each sample. Both wait for the lock, and `/status` serves the last report meanwhile.

**Open (F11).** Nothing was built: while the lock is held, the filter cannot tell a loss from a driver that rebuilds its rings.

| Option | Why not (on paper) |
|---|---|
| Be unready while the report is old | That [ejected healthy filters](../audit.md) before. |
| Sample the host's tap in another thread | A driver holds the lock while it rebuilds its rings, and frames then bypass the program. Only the links' carrier counts tell that from a loss. |
| Read the counts from /proc/net/dev in that thread | It needs the same distinction, and the XDP failure counts of most drivers still need ethtool. |

**Test.** `test_loss_is_reported_although_another_process_holds_the_rtnl_lock` in tests/linux/test_xdp_interface.py pauses the thread instead of holding the lock.
