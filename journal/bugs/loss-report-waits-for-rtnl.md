# An XDP filter's loss report waits for the RTNL lock

A model tester of repeated test runs found it. In a Linux 6.12 guest that deleted 400 bridges of another namespace, a filter that lost every frame
stayed ready for 4.86 and 3.71 s, against 1.24 and 1.10 s without the deletion.

**Cause.** `LinkMonitor::update_report` dumps the links and calls ethtool before each sample. Both wait for the lock, and `/status` serves the last report meanwhile.

**Fix (F11).** A second thread takes over the sampling once the first is 100 ms late. It needs no lock: the host's tap,
the program's counters and /proc/net/dev. It cannot see the carrier, so it cannot tell a loss from a driver that rebuilds its rings, and for that
reason the bug first stayed open. It need not: a rebuild loses one burst, and this thread reports only a loss in each of four intervals in a row.
A loss of a whole second is one, whatever its cause.

The first version held every window with one such sample to that rule. Short, repeated waits for the lock then mix both threads' samples at uneven intervals, which delays
the report; three tests missed their 2 s in one run on a busy machine. Now the next read of an unchanged link confirms the earlier samples.

| Option | Why not (on paper) |
|---|---|
| Be unready while the report is old | That [ejected healthy filters](../audit.md) before. |
| Always sample without the lock | Every report would take 1 s instead of 0.5 s, and a single lost burst would never be reported. |
| Read the carrier count from sysfs | It shows the namespace that mounted it, which need not be the daemon's. |

Still delayed: a change of the link's settings, which only the lock's holder can make, and the failure counts that drivers such as mlx5 give only to ethtool.

**Test.** `test_loss_is_reported_although_another_process_holds_the_rtnl_lock` in tests/linux/test_xdp_interface.py pauses the thread instead of holding the lock.
