# A completion that was queued during a restart ended a live session

A model tester of the admission changes found it. [Queueing a reused port's completion](bug-reused-port-without-process.md) had caused it.

**Cause.** The next process measured the old connection's silence from its own start. It overlooked segments that had arrived long after the
completion, and replaced the connection if its peer then missed the keepalives.

**Fix.** A segment more than 2 s after the completion ends the hold, as it does while the process runs.

**Cost.** None.

**Test.** `HeldCompletionTest.QueuedCompletionSparesAConnectionThatHasReceivedSegmentsSince`.
