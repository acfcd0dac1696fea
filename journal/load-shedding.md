# Load shedding

## Problem

A full receive queue drops completions and session packets along with SYNs, which half-accepts connections. The filter
has to shed SYNs before that happens, yet a needlessly shed SYN costs a player a 1 s retransmission.

## The signal

| Option | Finding |
|---|---|
| Kernel arrival time against the wall clock | Wrong whenever the wall clock is offset or steps, which the lab does on purpose. |
| Arrival time against the monotonic clock, minus the smallest difference since the queue was last empty | Chosen. A step misleads it only until the queue empties. |
| `SO_MEMINFO` fill ratio | Also used: an 8 MiB buffer holds about 5 ms at 15 M packets/s and can fill before any delay limit. Linux releases the accounting in steps of a quarter of the buffer, so the ramp starts at 55%. |
| `SO_RXQ_OVFL` | Its count is stamped on a packet at arrival, so it is a whole queue late. `SO_MEMINFO` has the current count. |

## The response

One delay threshold cannot tell overload from a worker that was descheduled for 30 ms. As in CoDel, the tight limit
(2 to 6 ms) applies only to a queue that has not been short for 100 ms. `tests/filter/shedder_test.cpp` runs the shedder
against a model of the queue.

`lab/scenarios/overload.toml`, one worker, one packet per datagram, 15.9 M SYN/s offered for 6 s (twice the measured
capacity), EPYC with AVX2: no half-accepted connection, no broken session, and every attempt that started 1 s or more after the
overload succeeded on its first SYN.

Wrong guess: that shedding a SYN would cost a third of answering it. At one packet per datagram it costs about half,
because receiving dominates. At twice the capacity the filter therefore answered at most 1.4 M SYN/s, and the kernel
still dropped 62 sends. Beyond twice the capacity, only more workers or filters help.

A filter that was limited to 0.02 cores, and so stopped for 80 ms at a time, kept shedding 11 SYNs/s of 150 after an overload
had ended. After each stop, more datagrams waited than one receive call takes, and their delay was on the burst ramp, although
answering all of them took under a millisecond. Delay now sheds only while at least 256 KiB are queued. Requiring some
milliseconds of work instead was not tried: a stop between two receive calls looks like work.

## A flood from a few tuples

ECMP sends a tuple to one socket, so one worker sheds while the others idle, and a third of the players share that
worker. Steering datagrams round-robin would spread any flood but reorder every flow all the time. Instead a worker
whose queue delay exceeds 1 ms raises a flag, and workers with an empty queue receive from its socket too. Flows can be
reordered only while the flag is up.

`lab/scenarios/few-tuples.toml` sends 15 M SYN/s on one tuple to three workers, each of which can answer 5 to 8 M/s. In two
runs they used 2.7 cores and answered 100% of attempts within 3 s, 99.85% and 99.99% on the first SYN. The scenario was
not run without the change.
