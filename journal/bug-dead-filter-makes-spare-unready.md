# A filter's failure made the spare unready

A model tester of the filter found it. When the inserted filter's link went down, the spare on the same bridge was unready for 11 s, and `insert` refused.

**Cause.** Until BFD expired, the bridge flooded the dead filter's frames to all ports. The spare counted them as frames that it had lost.

**Fix.** Only frames for the interface's own MAC address count. Counting the others after a delay was rejected: the delay would have to
outlast any router's detection, and a card that filters addresses never sees them. **Cost:** a router with a wrong MAC address for the filter is found by the
probes, and no longer by readiness. A test required the old behaviour, and now requires the opposite.

**Test.** `test_frames_that_a_switch_floods_for_another_filter_are_no_loss`.
