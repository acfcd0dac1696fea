# A filter's failure made the spare unready

A model tester of the filter found it. When the inserted filter's link went down, the spare on the same bridge was unready for 11 s, and `insert` refused.

**Cause.** Until BFD expired, the bridge flooded the dead filter's frames to all ports. The spare counted them as frames that it had lost.

**Fix.** Frames for another MAC address count only once they have kept coming for 600 ms. **Cost:** a router with a wrong MAC address for the filter
is reported 0.75 s later. Without BFD, the flooding lasts long enough to make the spare unready as before.

**Failed attempt.** The first fix never counted them, and reversed the test that required it. A model tester then showed a filter that lost all
160 clients to a wrong neighbour entry, and stayed ready. That test is restored.

**Test.** `test_frames_that_a_switch_floods_for_another_filter_are_no_loss`.
