# Tunnel workers that shared a queue reordered a flow

A model reader of the manual found that one paragraph promised the order of passed packets and another denied it. After a pause of a filter
with four workers, packet 33 of a session returned before packet 0.

**Cause.** An idle worker serves the socket of one whose queue delay exceeds 1 ms, and each sent what it had received as soon as it was done.

**Fix.** Each receive call on a socket takes a ticket. A worker answers its SYNs at once, and sends its passed packets when its ticket is current.

**Cost.** A mutex for each receive call. Workers that share a socket copy from it one at a time, and wait for one that the scheduler has preempted.

**Test.** `test_workers_that_share_a_long_queue_keep_the_order_of_a_flow` in tests/system/test_filter.py failed in 3 of 3 runs without the fix.
