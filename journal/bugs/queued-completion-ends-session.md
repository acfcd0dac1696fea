# A completion that was queued during a restart ended a live session

A model tester of the admission changes found it. [Queueing a reused port's completion](reused-port-without-process.md) had caused it.

**Cause.** The next process measured the old connection's silence from its own start. It overlooked segments that had arrived long after the
completion, and replaced the connection if its peer then missed the keepalives.

**Fix.** A completion that is 2 s old when its probe starts yields to any segment since its arrival. The first fix ignored the segments of
those 2 s, and a model tester of the server's tables ended idle sessions with it. That tester also reached the probe from a hold for a full accept
queue, so the arrival time now outlasts a change of the reason. Linux keeps the time to within 10 ms, so a segment that close to the
completion extends the probe to 10 s. Counting it as later hung clients that reconnect at once, as another tester showed.

**Cost.** If that segment was a late one of an abandoned connection, the new client depends on its own retransmission.

**Test.** `HeldCompletionTest.QueuedCompletionSparesAConnectionThatHasReceivedSegmentsSince` and `SparesAConnectionThatHasOpenedDuringItsHold`.
