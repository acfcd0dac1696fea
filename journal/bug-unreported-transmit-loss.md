# Open: a filter stays ready while it fails to transmit some frames

A model review of the manual's limits found it. The sessions on a dead transmit queue would stall until `watch` ejects the filter.

**Cause.** bnxt_en and ena count no such loss. Above 200,000 frames per second, a loss of less than half
[counts as overload](real-drivers.md), so that a flood cannot take the filter out of the path.

**Left to try.** Compare the counters of each queue, where the driver has them.

**Test.** None: neither card can be emulated, and the rate needs idle cores.
