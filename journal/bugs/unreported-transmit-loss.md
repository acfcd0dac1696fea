# A limit: a filter stays ready while it fails to transmit some frames

A model review of the manual's limits found it. The sessions on a dead transmit queue would stall until `watch` ejects the filter.

**Cause.** bnxt_en and ena count no such loss. Above 200,000 frames per second, a loss of less than half
[counts as overload](../real-drivers.md), so that a flood cannot take the filter out of the path.

A loss that no counter shows leaves the filter's host in the same state as a delivery, so only a receiver can find it, as `watch`'s probes do.

**Left to try.** For the loss above 200,000 frames per second, compare the counters of each queue, where the driver has them.

**Test.** `test_frames_that_are_lost_without_a_count_leave_the_filter_ready` asserts the limit (F10). Neither card can be emulated, so a veth's peer drops the frames.
`ToleratesAFullTransmitRingUnderAFloodUntilMostFramesAreLost` shows the rule for high rates.
