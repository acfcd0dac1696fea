# Tunnel workers that share a queue reorder a flow

A limit beyond a worker's capacity (F15). A model reader of the manual found that one paragraph promised the order of passed packets and another denied it. After a pause of a filter
with four workers, packet 33 of a session returned before packet 0.

**Cause.** An idle worker serves the socket of one whose queue delay exceeds 1 ms, and each sent what it had received as soon as it was done.
TCP restores the order, so a session loses no byte.

**Failed attempt (656cc01, undone).** Each receive call on a socket took a ticket under a mutex. A worker answered its SYNs at once, and sent its passed
packets when its ticket was current. A model tester saw 0 of 108,000 packets reordered, against 116 of 54,000 before. But the workers then waited for
each other, and a flood from one tuple kept players out, which is worse. `lab/run lab/scenarios/few-tuples.toml` sends 15 M SYN/s to three workers, with
one packet per datagram in segmented sends. Three runs each, alternating with a031130 on 32 EPYC vCPUs:

| | Million SYN/s answered, at the peak | Players answered in 3 s | Verdicts |
|---|---|---|---|
| a031130 | 15.0 to 15.1 | 100% | 6 passed |
| 959934e, before the attempt | 14.7 (14.7 to 14.8) | 99.94% (99.83 to 99.95) | [2 failed](filter-answers-known-syn.md), 1 invalid |
| With tickets | 7.5 (4.3 to 8.2) | 94.7% (88.1 to 96.3) | 2 failed, 1 invalid |

Without the mutex, nothing tells in which order two concurrent `recvmmsg()` calls took their datagrams.

**Test.** `test_long_queue_loses_no_packet_and_only_idle_workers_reorder_it`.
