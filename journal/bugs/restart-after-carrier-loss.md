# A restart of BIRD after a carrier loss reset sessions

A model tester that recorded clients' requests found it: 49 of 150 silent sessions were reset, in a fleet with one idle server.

**Cause.** Linux takes each bucket of a restored group for idle until its first packet, so no server may join for 120 s. That deadline was only in
the memory of sync-server-groups, which exits with BIRD.

**Fix.** The script assumes that a group that it finds at its start was just restored, and asks the kernel. An unused bucket's idle time is the
group's age. So a server joins once every bucket has had a packet since that start, or once any has been idle for 120 s. A deadline in the state
file would need a writable disk, and the previous release could not read it.

**Cost.** After any start of the script, a new server may wait up to 120 s to join. Under load it joins sooner than before.

**Test.** `test_a_restart_after_a_carrier_loss_moves_no_silent_session` in tests/linux/test_routing_recovery.py.
