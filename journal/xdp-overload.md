# Overload of the XDP program

## Problem

With AF_XDP only SYNs queue for the worker. When the program answers, a saturated CPU makes the card drop frames blindly:
at twice the capacity, half of the sessions' packets. The program cannot see the card's ring, and an operator cannot know
the right `max_reply_rate`, which depends on the SYNs' shape and on the rate of the flood itself.

The sections up to "Unproven" describe the first design, which "A signal inside the program" replaced.

## Signals considered

| Signal | Why not |
|---|---|
| Gaps between frames | The gap after an empty ring and the one between two full polls are both a few microseconds, and depend on the driver. |
| The CPU's idle time, or running in `ksoftirqd` | Busy polling or any other load would shed real SYNs for nothing. |
| The `napi_poll` tracepoint | It attaches to every device of the host. |
| Hardware receive timestamps | They need a program bound to one device, which a bond excludes. |
| **The card's overflow counter** | Chosen. It is late, and not per queue, but it is evidence of real loss. |

Only the last was built. The process reads it every 20 ms while a queue gets over 100,000 SYN/s, and sets the share that
the flooded queues answer. The program selects that share by the staggered hash, without table lookups.

## Wrong guesses

Most of the controller guards against shedding that does not help. Each rule came from a trace or a model run.

- On a plain veth a drop costs about as much as a reply, so a controller that only reduces loss ends with no replies and
  the same loss. It stops if a shed SYN saves under 35%, and tries again after 5 to 80 s.
- Judged by one window, that rule fired on every pause of the CPU. It takes three.
- It also fired when shedding had worked: once the loss is gone, the frame rate is the offered rate and shows no saving.
- A ring of 256 frames overflows in any pause of 130 us. That loss drove the share to its minimum. The share now falls no
  further than the load can require, and the capacity is measured again after 1 s, or after 16 s at twice the capacity.
- The counter's read once waited 900 ms for the RTNL lock, and its loss was charged to the 20 ms before. It is now read first.

## Results

`bench/run veth --overload` charges the filter's core 20 hashes for each returned frame, which models a card on which a drop
is cheap. Three runs at twice the capacity, on an idle guest with Linux 6.18:

| | Session packets delivered | Million replies per second |
|---|---|---|
| Without shedding | 45% (40 to 50) | 0.89 (0.79 to 0.97) |
| With shedding | 98.2% (97.9 to 98.7) | 0.09 (0.09 to 0.12) |

The goal of 99% is missed. The loss falls to about 2% in the first step, at a share of a quarter, and stays there down to the
minimum. So it comes from bursts or pauses against the 256-frame ring, whose source was not found; at 0.4 M frames/s there is
none, with or without the monitor. Chasing it costs three quarters of the replies that the core could send. A higher target
would fit this testbed, but would give up sessions on a card with a ring of 4,096.

In a profile at the minimum share, the selection takes 1% of the core, the rest of the program 11%, and the kernel's receive
and free about 55%.

## Proven sources

A lookup misses the cache and the TLB, and BPF cannot batch or prefetch. On the busy machine, one core processed 3.3 and
3.8 M frames/s without a cap, 3.3 and 4.3 with a cap above the load, and 2.5 and 1.7 with a lookup for every SYN: 100 to
320 ns more than a reply costs. That is why an overflowing queue skips the lookups. A cap and standby that do not bind
gave 3.11 M/s (2.54 to 3.54) against 2.89 (2.65 to 3.62) without, in 8 alternated rounds: too noisy to resolve 3%.

With frames run through the loaded program one by one, 3,000 clients tried twice, 1 s apart. At 1.3 and 2 times the cap, 100%
and 99.5% of unproven ones were answered. At 10 and 100 times, all proven ones were.

## Unproven

No physical card was available. Open are the cost of a drop on one, whether its driver reports overflows in
`rx_missed_errors`, `rx_fifo_errors` or `rx_over_errors` and how often, and pause frames, which would hide the overload.
A saturated transmit path is not detected.

## A signal inside the program

The first design needed a live process, and a counter that ice, ixgbe, ena, gve and virtio_net keep elsewhere or not at all. It also
skipped the lookups, so proven sources got 19.7% and forged ones 20.0%.

| Signal | Verdict |
|---|---|
| The program's share of the CPU's time | Argued. The driver's part is unknown, so saturation can be anywhere from 10% to 70%. |
| The mean cost of a frame against the lowest seen | Argued. A paced flood at half the capacity looks saturated. |
| Varying the share, and watching the frame rate | Argued. It needs loss in order to measure, and seconds to reach 1%. |
| **The polling thread has not slept** | Chosen. Every 256 frames the program reads the current task's name and its count of voluntary switches. The first table rejected `ksoftirqd` as such; its sleeps are what tell an empty ring. |
| **Every poll was full** | Chosen for a NAPI thread that busy-polls, and so never sleeps. The gap between two polls then stays at the same frame count modulo 64. |

The result is a virtual queue delay, which the tunnel's `Shedder` takes like a real one. It grows with the square of the time for which
the ring has been non-empty and decays linearly. The rule that suspended useless shedding is gone: a CPU now always answers one SYN for
every 16 frames, which also keeps an ACK flood from locking the players out.

In the model of `tests/filter/backlog_estimator_test.cpp`, at 1.05 to 2 times the capacity, under 0.2% of the frames are lost. With rings
of 256 and 1,024 frames the CPU answers over 90% of what it could. With 4,096 it answers 87%, because the share oscillates while the ring drains.

`bench/run veth --overload` at 1.5 times the capacity, with 15,000 learned sources beside 4 M listed ones, three rounds of 3 s that
include the flood's onset. The 32 vCPUs waited for the host for a tenth of their time, which a ring of 256 frames cannot absorb.

| Replies | Shedding | Session packets | Proven sources within 3 s | New sources |
|---|---|---|---|---|
| Slowed by 20 hashes | off | 63.7% (63.1 to 69.3) | 91.6% (90.9 to 95.0) | 91% |
| Slowed by 20 hashes | on | 96.6% (91.3 to 97.3) | 99.92% (99.16 to 99.98) | 52% |
| Plain veth | off | 84.1% (81.2 to 85.4) | 98.8% (97.7 to 99.0) | 99% |
| Plain veth | on | 80.5% (71.4 to 83.6) | 98.3% (93.8 to 98.6) | 98% |

The goal of 99% of the session packets is missed there. Single runs on four cores of the development host, with 50 hashes, separate the causes.
On a quiet host 17% of the frames were lost in the first 0.1 s, and 0.2% to 1.1% in each later interval. On a busy host 1.3% to 2.5% were lost,
and as many at 0.7 times the capacity, where nothing is shed. So the remainder is the onset and pauses of the CPU.

On the plain veth almost nothing was shed. Its thread busy-polls, and the likely cause is a gap between polls that is under twice a frame's cost.
At first every NAPI thread needed full polls as well; now one that has slept in the last 5 s is judged by its sleeps alone. A plain veth
with such a thread, and `ksoftirqd` on a real card, are not measured.

With the defaults, one core answers at most 0.91 (0.87 to 0.92) of what it answers without shedding while its ring overflows.

## Open: two requirements of the first design are missed

The first controller's model test required 95% of the possible replies at 1.2, 2 and 3 times the capacity, where a drop costs a quarter
of a reply. The estimator meets that only at 1.2. The table gives the range over the four rings of its own model, which simulates each frame.
Each figure covers 3 s, from 0.3 s after the onset. Over the test's 0.5 s, the ring of 4,096 misses at 1.2 too, with 94.7%.

| `kDecayDivisor` | 1.2 times | 2 times | 3 times | Most frames lost |
|---|---|---|---|---|
| **512** | 95.8% to 96.2% | 93.5% to 93.8% | 87.4% to 87.9% | under 0.01% |
| 128 | 97.3% to 97.6% | 96.2% to 96.4% | 92.8% to 93.3% | 0.01% |
| 64 | 97.9% to 98.4% | 96.9% to 97.2% | 94.0% to 95.0% | 0.07% |

A faster decay gains replies, but a ring of 256 starts to overflow. The real program already loses too many session packets on such a ring,
so the value stays until `bench/run veth --overload` has compared them. 128 is the candidate.

That test also required over 99% of the processed SYNs to be answered where shedding cannot end the loss. The estimator answers 6.3% in all
three cases, because it has no rule that suspends shedding. No test asserts this requirement now.

| Load | Cost of a drop | Frames lost | Frames lost without shedding, calculated |
|---|---|---|---|
| 1.3 | 0.85 | 10.5% | 23% |
| 2 | 0.85 | 42% | 50% |
| 10 | 0.25 | 66% | 90% |

## Open: a burst that exceeds the transmit ring

XDP_TX puts replies and session frames on the same ring. `tests/drivers/test_filter_links.py` sends 20 bursts of 400 SYNs to an emulated igb.
With a transmit ring of 256, as the test had for AF_XDP, one of two runs on a busy host lost two session frames of 1,272 bytes. A full ring
is the likely cause, but no counter was read to confirm it. The test keeps a ring of 4,096, so it does not cover this case.
