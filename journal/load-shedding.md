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

## Staggering

Shedding at random gives a client with two tries 2p - p^2 at a share p: 78% at twice the cap. If the two draws never select the
same SYNs, it gets 2p. A SYN is therefore selected by a keyed hash that must lie in a range of width p, and the range moves by
min(p, 0.5) each second. `tests/filter/reply_shares_test.cpp` runs the production code on a simulated clock, with 0.2% loss, timers
up to 6% late, and 70% of clients limited to two tries.

| SYNs, as a multiple of the cap | Random | Staggered | An attacker who sends only selected SYNs |
|---|---|---|---|
| 1.3 | | 99.91% | |
| 2 | 77.5% | 98.6% | 77.6% |
| 10 | 21.4% | | 21.5% |

With real processes on a busy host, a cap of 100,000/s, 3,000 unknown players per second who all have two tries, and 0.1% loss each way,
three runs gave 99.66%, 99.88% and 99.91% at 1.3 times the cap, and 96.6%, 96.8% and 97.5% at twice. Most seconds were at 99.9%
and 98%; the rest had stalls that lost part of the budget. The previous token bucket gave 94.1% and 74.8%. On an idle
32-core guest, with a cap of 3 M/s, 30,000 players per second and no loss, twice the cap gave 99.2%, 99.1% and 98.6%.

In memory on that guest (AVX2), a SYN costs 19 ns without a cap, 0 to 1% more below the cap, 32 to 46 ns with staggering and 57 ns
with lookups.

| Decision | Why |
|---|---|
| Its own hash, not the cookie | The cookie is free on lanes, but changes with the slot between 1.4% of retransmissions, is visible to the attacker, and costs the XDP program most of an answer. |
| One range for the node | A retransmission can reach another worker. |
| Unselected SYNs get the tokens that are left over | The rate estimate decays with 134 ms. Without this, a 10 ms pulse each second would keep the share low while the budget went unused. |
| Random draws for 10 s once the selected SYNs exceed their expected number by p/2 and by chance | At that excess staggering does as well as random draws. A fixed 10% would also trigger on real retransmissions at p = 0.5, and leave the attacker a gain at small p. |
| The bucket's debt corrects the share | At first only debt above 24 ms did. The debt then stayed at 24 ms after the onset, so that every burst cut the share and turned lookups on. |
| Answer the whole batch on lanes, then shed | The first version classified, drew and gathered the selected SYNs for a second pass: 41 ns per SYN on a busy host, against 11 ns to answer all. Under CPU overload it would have cost more than it saved. A worker whose share is 0 still skips the hash. |

## Standby

One token bucket for the node counts SYNs, so a flood cannot hide by spreading over queues. Summing per-queue counters on a
timer was not built: it adds the timer's period to the onset, and needs a live process. During a flood the bucket is consulted
only every 100 ms, so the queues do not share a written cache line. SYNs are dated by their queue delay, or a worker that was
descheduled for 100 ms would take the players for a flood. The hold time is 10 s: returning too early costs only the next
pulse's first 40 ms at the standby rate.

`pulses.toml` at full size, on the tunnel with one packet per datagram and about 115 datagrams per send, answered all 1.79 M attempts
on their first SYN in two runs, with 2.6 to 2.8 filter cores. A third run was invalid: the guest's vCPUs waited for the host's, two
pulses fell short, and its worst second had 97.9%.

## A saturated tunnel worker

The `overload` scenario, alternated with 0.1.0 on 32 vCPUs with AVX2. Each run offers twice its own calibrated capacity, and only the
third pair had a quiet host. All six pass, because the scenario exempts the overload itself.

| Pair | 0.1.0: M SYN/s answered of offered | Players within 3 s | Now | Players within 3 s |
|---|---|---|---|---|
| 1 | 3.45 of 10.1 | 88% | 2.17 of 8.0 | 50% |
| 2 | 0.92 of 18.2 | 42% | 1.23 of 10.2 | 23% |
| 3 | 5.84 of 12.7 | 94% | 1.38 of 13.5 | 19% |

The wrong guess was that selecting among finished replies costs little. 0.1.0 stopped hashing at its budget; now a shed SYN is
hashed twice and saves only the send. The selection has 7.4% of the profile. That this is the cause is inferred, not confirmed by a
patch. 0.1.0 also answered players more often than the flood, probably by their index in a batch, which real traffic would not repeat.

The worker now selects first, and also looks up every source. Each step was alternated with 0.1.0 at a fixed offered rate, on loopback with
one packet per datagram and 128 datagrams per send. These are single runs on a busy host with AVX-512, in M SYN/s answered at 14 or 12 M/s offered:

| Step | Answered | 0.1.0 | The selection's share of the core |
|---|---|---|---|
| Answer all, then shed; no lookups (12 M/s) | 3.8 | 11.7 | |
| Scalar selection before the hash (12 M/s) | 3.4 | 11.7 | 27% to 41% |
| Selection on lanes, with 32-bit hashes and a gather (14 M/s) | 1.5 | 7.2 | |
| Replies copied from one list instead of in runs (14 M/s) | 1.6 and 3.1 | 7.0 and 6.3 | 29% |
| A pass of prefetches before the gathers (14 M/s) | 6.1 and 5.8 | 7.4 and 5.9 | 15%, with AVX2 |

Wrong guesses: that a careful scalar selection would be cheap, when it took 150 instructions for each SYN; and that gathers overlap their cache
misses. In memory, where the table stays in the cache, both looked good: 13.5 and 7.1 ns for each SYN with lookups, against 44.6 before.

On a quiet guest with AVX2, three alternated runs:

| Offered | 6 | 9 | 12 | 15 | 18 |
|---|---|---|---|---|---|
| 0.1.0 | 6.0 | 7.8 (7.3 to 8.4) | 8.5 (6.1 to 9.2) | 4.6 (4.1 to 7.2) | 4.6 (2.6 to 5.1) |
| Now | 5.9 (5.8 to 6.0) | 6.0 (3.6 to 6.7) | 3.4 (3.1 to 4.6) | 4.3 (3.3 to 5.1) | 3.3 (1.7 to 3.7) |

So it was still behind 0.1.0, which answered the first SYNs of each batch and neither staggered nor knew a source. A selected SYN is read twice,
which by estimate costs 1 M/s; the larger gap at 12 M/s is unexplained. In one run of `overload.toml` the worker's capacity was 6.3 M/s, and it
answered 4.4 to 5.0 M/s of 9.6 to 14.4 M/s. At 1.5 times its capacity all 164,200 attempts from learned sources succeeded on their first SYN,
92% of the others within 3 s, and the sessions' p99.9 was 30 ms.

## Shedding from whole receive calls

The gap of 3.4 against 8.5 M/s at 12 M/s did not repeat. With all binaries running on one vCPU and alternated every 0.75 s, the worker answered 0.76 of what 0.1.0
did, while 0.1.0 itself ranged from 4.3 to 11.7 M/s between runs. A profile explains the rest. The kernel takes 64% of the core, and screening a SYN costs 8.6 ns,
against 11 ns for 0.1.0's whole pipeline. So every SYN that is screened and then answered costs nearly double in user space.

Now a receive call either answers all its SYNs unscreened, or screens them and answers only proven and known sources. The table gives the median ratio to 0.1.0
of seven or nine alternated pairs, on a quiet guest with AVX2, on loopback with one packet per datagram and 128 datagrams per send.

| Variant | 12 M/s offered | 15 | 18 |
|---|---|---|---|
| Every call is screened (929742b) | 0.76 | 0.79 | 0.74 |
| A screened call sheds half, which keeps the staggering | 0.84 | 0.75 | |
| It sheds 15 of 16 | 0.95 | 0.88 | |
| **It sheds every unproven SYN**; also no index list for a fully answered batch, and fewer service lookups | 1.03 | 1.00 | 0.98 |
| The last row in M SYN/s | 7.8 (7.4 to 8.2) | 6.6 (4.5 to 7.0) | 5.2 (2.4 to 6.3) |
| 0.1.0 in M SYN/s | 7.7 (6.5 to 8.5) | 6.2 (5.8 to 7.3) | 4.9 (4.3 to 5.4) |

The last row's three changes were not measured alone. These gained nothing that the noise could show: a standing delay of a fifth, to keep the queue in the cache;
receive calls of 128 KiB; prefetches while splitting datagrams; and scalar loads instead of the gather.

The price is the staggering of a CPU-bound tunnel worker. A cap and the XDP program keep theirs. In single runs of `overload.toml`, new sources got in within 3 s
in 88.6% of attempts with staggering, at 9.6 M/s offered, and in 84.9% without, at 11.5 M/s. By calculation staggering is better for a new client with two tries,
even with a fifth fewer replies. All 162,480 attempts from learned sources succeeded, and the sessions' p99.9 was 37 ms. The worker answered 56% of its capacity,
and the scenario now requires 33%.

## One controller, one token bucket, three parsers

`Shedder` turns a queue's state into a share on both transports, and `divide_budget` splits a cap's budget or a CPU's between the classes. The
controller that read a card's overflows is deleted. A burst used to shed every SYN; a filter limited to 0.02 cores then refused proven players
for no gain, so they now keep their replies until the queue is nearly full. A backlogged worker validates by a token bucket instead of one batch in 16,
so it keeps learning sources in an overload.

The three TCP option parsers stay, because each is the fastest where it runs. For a Linux SYN in user space the scalar one takes 17 ns, BPF's
walker 23 ns and the lane scanner on one lane 121 ns. In BPF the scalar one lowers the worst shape from 0.70 to 0.51 (xdp-every-syn.md).
