# Overload of the XDP program

## Problem

With AF_XDP only SYNs queue for the worker. When the program answers, a saturated CPU makes the card drop frames blindly:
at twice the capacity, half of the sessions' packets. The program cannot see the card's ring, and an operator cannot know
the right `max_reply_rate`, which depends on the SYNs' shape and on the rate of the flood itself.

The sections up to "Unproven" describe the first design, which "A signal inside the program" replaced. The signal stays, and
"A controller of its own" describes the present response to it.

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

## The virtual delay missed two requirements of the first design

The first controller's model test required 95% of the possible replies at 1.2, 2 and 3 times the capacity, where a drop costs a quarter
of a reply. The estimator meets that only at 1.2. The table gives the range over the four rings of its own model, which simulates each frame.
Each figure covers 3 s, from 0.3 s after the onset. Over the test's 0.5 s, the ring of 4,096 misses at 1.2 too, with 94.7%.

| `kDecayDivisor` | 1.2 times | 2 times | 3 times | Most frames lost |
|---|---|---|---|---|
| **512** | 95.8% to 96.2% | 93.5% to 93.8% | 87.4% to 87.9% | under 0.01% |
| 128 | 97.3% to 97.6% | 96.2% to 96.4% | 92.8% to 93.3% | 0.01% |
| 64 | 97.9% to 98.4% | 96.9% to 97.2% | 94.0% to 95.0% | 0.07% |

A faster decay gains replies, but a ring of 256 starts to overflow.

That test also required over 99% of the processed SYNs to be answered where shedding cannot end the loss. The estimator answers 6.3% in all
three cases, because it has no rule that suspends shedding.

| Load | Cost of a drop | Frames lost | Frames lost without shedding, calculated |
|---|---|---|---|
| 1.3 | 0.85 | 10.5% | 23% |
| 2 | 0.85 | 42% | 50% |
| 10 | 0.25 | 66% | 90% |

## A controller of its own

The virtual delay also shed 3 to 4% of the SYNs of a filter that was not overloaded. A trace of every sample in the namespace lab showed a cause.
`ksoftirqd` and the flood's sender took turns on one CPU, and the thread was preempted each time before it could sleep. It stayed awake for 243 samples,
between 231 in the sender's context, although the ring was emptied after each frame. Five such samples were enough to start shedding.

`OverloadController` replaces the virtual delay. The first design's eight tests pass with their loads and limits, on a model that supplies the new signal.
In the model of single frames, all five rings get over 95% of the possible replies at 1.05 to 3 times the capacity, and lose under 0.2%.

| Rule | Why |
|---|---|
| Shedding starts after 32 ms and 96 samples of backlog, if at most about a fifth of the samples ran in another task | A pause's backlog drains sooner. In the trace, half ran in the sender. Reported loss lifts the last condition. |
| The share rises by 1/256 for each sample until a ring is empty, and then returns to its recent mean | Between two empty rings the CPU served exactly what arrived, so that mean is the share that it can sustain. The virtual delay had only the integral term, and oscillated. |
| Shedding stops if the frame rate is no higher than before it started | Lookups cost time, so shedding could sustain its own overload. |
| It is suspended for 40 s if nearly all SYNs are shed and a third of the loss remains | A ring that is always full looks the same at 4 and at 10 times the capacity. The process supplies the driver's drops, so this rule needs both. |
| It is suspended for 80 ms, rising eightfold to 40 s, if it saves no time | This rule needs neither. |
| A change in the loss ends a suspension | Otherwise one large pulse would turn the protection off for a smaller flood. |

Wrong guesses, in order:

- That shedding can end when the share reaches 0. At 1.05 times the capacity it did so by chance, and the restarts lost up to 1.4% of the frames.
- That a CPU below 500,000 frames per second is busy with other work (979ff43). A reply takes 1.8 to 3.7 us on the lab's Linux nodes, which then lost 22% of all packets.
- That a maximal share with a small saving shows useless shedding (979ff43). A NAPI thread that a 10 us timer wakes may never sleep, so the share stayed
  maximal after the loss had ended. The suspension left 55% and 62% of the session packets, where the virtual delay delivered 95%. The first design had made the same mistake.
- That one window can justify a long suspension (2181939). A frame's cost varies by a quarter between windows on a virtual machine.
- That one empty ring disproves an overload. A sender that shares its CPUs left 2 to 8 in every 64 samples.

`bench/run veth --overload` at 1.5 times the capacity, three rounds that include the onset, on 32 EPYC vCPUs with Linux 6.18. They waited for the host for 1.2% of their CPU time.

| Replies | Variant | Session packets | Proven sources within 3 s | SYNs answered |
|---|---|---|---|---|
| Slowed by 20 hashes | No shedding | 73.0% (67.6 to 73.4) | 95.5% | 81% |
| Slowed by 20 hashes | Shedding | 98.6% (96.2 to 99.0) | 100% (99.97 to 100) | 24% (7 to 24) |
| Slowed by 20 hashes | Control: a cap of a quarter of the capacity | 99.0% (98.1 to 99.0) | 99.99% | 16% |
| Plain veth | No shedding | 61.2% (58.8 to 74.8) | 89.3% | 65% |
| Plain veth | Shedding | 65.6% (65.3 to 66.1) | 91.8% | 67% |

The goal of 99% is still missed. The control has CPU time to spare and loses 1% too, so most of the rest comes from bursts and pauses against veth's fixed ring of
256 frames. In single runs, sending every 50 us instead of 200 us, with shorter relay batches, lowered the ring's loss from 2.1 and 2.4% to 1.2%, and the control's from 1.6% to 0.9%.
The benchmark keeps its bursts. By calculation the onset costs 0.4%. The unshed core answered 81% where 67% was expected, so this calibration understated the capacity.

In two alternated pairs, the controller of 979ff43 answered 17% and 26% of the SYNs, and the virtual delay 8% and 7%, at the same session loss.

Still open:

- A poller that never sleeps triggers trials below its capacity. At 0.7 times, the timer-driven thread shed 4 to 5% during the first 3 s. That was measured before
  the short first suspension, which repeats the trial sooner.
- The state belongs to a CPU, so a NAPI thread that migrates has to detect the overload again.
- `overload.toml` on Linux nodes passed once on 32 vCPUs, with a calibration that understated the capacity. It fails on four shared cores, where the gateway is saturated too.

## A burst that exceeds the transmit ring

XDP_TX puts replies and session frames on one ring, with no qdisc. `tests/drivers/test_filter_links.py` sends 20 bursts of 400 SYNs to an emulated igb whose
receive ring has 4,096 descriptors. Three runs of each variant in one guest, each with 8,000 SYNs and about 6,600 session frames:

| Filter | Transmit ring | Replies lost | Session frames lost |
|---|---|---|---|
| 0.2.0, answering in XDP | 256 | 43, 155, 85 | 0, 1, 0 |
| This version | 256 | 86, 292, 87 | 0, 2, 1 |
| This version | 4,096 | 0, 0, 0 | 0, 0, 0 |

So the release had the fault too, and its test covered only AF_XDP. The filter now makes the transmit rings as large as the receive rings. That resets the link, so it
happens only at the first attachment, which resets it anyway. An upgraded filter keeps its rings until it is detached or its host reboots.

## Upgrading from 0.2.0

That release withdraws its keys on SIGTERM, and its program passes SYNs 70 ms after any other stop, so no later process can close the gap. But it does not hold
the new interface lock. A new filter that runs briefly beside it replaces the program, and the key lease then covers the restart. No SYN passed in
`tests/linux/test_xdp_lease.py` or in the audit's upgrade. `watch` is stopped meanwhile, because the old process reports that its program was detached.
