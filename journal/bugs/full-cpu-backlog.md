# A full CPU backlog loses a completion's copies

**Found by** model testers of the guards and of the whole cluster.

**Symptoms.** After an overload, a duplicated request was served twice (133 of 6,000). With RPS and conntrack, a link stall of 1 s
hung 3,454 of 8,192 clients that waited for a greeting, and about 5 hung without a stall.

**Cause.** A completion continues as a copy in the CPU's backlog, and `requeue_copy()` ignored a copy that was not queued. The connection
then opened without a replay record, or never opened. Two handshakes in one slot of the verdict table also evicted each other without end.

**Fix.** The process holds a completion whose copy was not queued, whose verdict was evicted, or that gets no conntrack entry. The second
pass through the backlog is a clone instead of a redirect, because only a clone's failure is visible. A bare ACK that does not fit the
process's queue is reset.

**Failed attempts.** With the first copy alone checked, 1,932 and 2,095 of 8,192 clients still hung after a stall. The test did not fill
the backlog until its socket had a larger send buffer: queued frames count against their sender.

**Cost.** Such a completion waits at least 300 ms, or for its client's retransmission. With conntrack, each connection takes one more clone.

**Test.** `test_every_valid_completion_is_opened_and_recorded`.
It failed in 5 of 24 runs with 8,193 connections and 8,194 valid cookies: its last client closed at once, and a FIN that arrives before the socket exists
is validated too. That client now stays open, and the three counts must still be equal.
