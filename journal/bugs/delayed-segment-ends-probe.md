# A delayed segment ended the probe of an abandoned connection

A model tester of the whole cluster found it by reading. A client that reused the port and waited for a greeting then hung.

**Cause.** Any segment in the old connection's window counted as its peer's answer, and ended the hold.

**Fix.** In the first 2 s, such a segment starts the probe over, [for longer](answered-probe-ends-session.md). **Cost:** a live connection gets a few more keepalives.

**Test.** `DelayedSegmentOfAnAbandonedConnectionOnlyPostponesItsReplacement`.
