# The scenario runner

## Problem

The runner must put hundreds of unmodified processes through a timeline of faults, without root, on one machine or
several, and its verdict must not depend on anything that the system under test says about its own success.

## Judge offline, from per-connection records

The clients write one 128-byte record per connection and one 24-byte record per session request, and the judge reads
them with numpy after the run. The alternative was mergeable counters and histograms in the generator. Records won
because the rules that omit a sample (a packet sent to a node that was down) need the times at which events really
took effect, which the generator does not know, and because a judge that is a pure function of files can be shown to
fail on each criterion in a unit test. The cost is 512 MB of records for 4 M sessions.

Node counters are used in four places, each bounded by client evidence: leaked SYNs, accepts that no client explains,
resets by a full server (only as many as clients saw without any acknowledgement), and exact RST hits (also bounded
by a Poisson quantile).

Wrong guess: a connection that the client saw reset was not accepted. A full server can refuse the final ACK and
accept the request that follows it, which showed up as "1 forged accept of 0 forged ACKs". Failed connections now count
as possibly genuine.

## Several machines without a controller

Each machine computes the whole placement from the inventory (fixed ports), follows the timeline on its own clock and
writes its own directory. A router sits beside each generator, so no ephemeral port has to cross machines. Only the two
random secrets are shared, as files; the later rotation steps are deterministic and are derived on each machine. The
price is that node machines cannot know when the clients have finished, so they wait out the 40 s of client timeouts.

## Clocks

Cost of one `clock_gettime(CLOCK_REALTIME)`, 200,000 calls, one run each on a shared Zen 5 guest:

| Configuration | ns |
|---|---|
| No libfaketime | 38 |
| `libfaketime`, offset file, cached for the current second | 88 |
| `libfaketimeMT`, offset file, cached for the current second | 683 |
| `libfaketimeMT`, offset file, uncached | 6,119 |

Nodes are multi-threaded and read the clock once per batch, so the runner uses the thread-safe library with the cache.
The cache expires on whole seconds of the real clock. t = 0 is therefore a whole second, and a step is written half a
second early, which makes it exact. Only a node that steps at a fractional time runs uncached. libfaketime leaves two
files in /dev/shm when its process is killed; the runner unlinks them as soon as the node listens.

## CPU limits without root

| Option | Result for a filter limited to 0.02 cores |
|---|---|
| Poll CPU time every 2 ms, stop while over the allowance | The overshoot of one poll became a stop so long that the router ejected the filter: 63,802 SYNs leaked in 6 s. |
| Run for the accumulated credit in every 10 ms, cap the debt at 40 ms | No ejection, but slices of 0.2 ms went mostly to the signals: the filter answered nothing under load. |
| The same, with credit saved up to slices of about 1 ms | Chosen. Servers limited to 0.02 cores each used 0.08 in total for four, and answered every attempt behind a filter. |

Those stops last 80 ms at 0.02 cores. When one slice was too short for the filter to send anything, the silence just exceeded
the router's probe timeout of 150 ms, and SYNs leaked in 1 of 12 concurrent runs of the overload scenario. Halving the stops
passed 28 of 28 (341af64), but made the fault milder and was reverted. The router's timeout is now 200 of its 300 ms instead,
which costs 50 ms when a filter really is paused.

## Sizing the demo

Full-scale demo on 18 cores of a shared 32-core guest, one run each, while other jobs loaded the other cores:

| Router | Router and client workers | Within 3 s | Note |
|---|---|---|---|
| A send per batch | 4 and 2 | 54.8% | invalid: the routers dropped 9.5% |
| A send per batch | 6 and 4 | 96.9% | invalid: 2.4% |
| Coalescing sends | 4 and 2 | 86.5% | invalid: 3.3%; the clients were saturated too |
| Coalescing sends | 5 and 5 | 99.76% | valid |
| Coalescing sends | 5 and 4 | 99.86% | valid |

The filter used under 2 cores in all of these. The lab was the limit: about 5 cores of router and 7 of servers, mostly
wakeups and system calls for small batches. A router worker was then given 2 M packets/s, and 1.5 M after the rotation runs below.

Scheduling did not help. On a 7 s version of the demo, one run each, first-SYN success was 99.8% and 100% with the
defaults, 99.98% with 1 ms router rounds, 99.4% with the servers under `SCHED_BATCH`, 97.4% with the servers at nice 10
and 1 ms rounds, and 98.9% with the servers confined to 6 of the 18 cores (which lowered the median from 8 to 5 ms but
made the servers shed). The runner therefore leaves placement to the kernel.

## Control runs

With 60 servers the flood costs each about as much as its players do, so no CPU limit separates the two cases. The control
has 2 servers at 0.1 cores and 1,000 connections/s. Below a scale of 0.1 the limit is too small to enforce, so the demo
does not scale the control further.

## Measuring capacity

The first version flooded the filter far beyond its capacity and took its answer rate. That is too low, because
receiving and shedding the excess takes CPU: a filter at 0.1 cores under 2 M SYN/s answered almost nothing. The
calibration now raises the rate every second and takes the best second.

## Sessions and the scheduler

To keep a terminal's SIGINT from its children, the runner first gave each its own session. With scheduler autogroups,
each session gets one share of the CPU, so a router with six busy workers weighed as much as one idle server. That was in
force for every run under "Sizing the demo". Children now get process groups. The first run with that change, 6 router
and 6 client workers, passed ([baseline.md](baseline.md)); the changes were not measured apart.

## Full-size rotation and overload runs

One run each on the shared 32-core guest, at one packet per datagram and about 120 datagrams per send.

| Scenario | Cores | Result |
|---|---|---|
| `overload` | 32 | Passed. One filter worker answered at most 8.19 M SYN/s. Under 16.4 M it answered about 2.3 M, because receiving and shedding the rest took the core. Nothing broke, session p99 was at most 78 ms, and every first SYN succeeded again in the next second. |
| `rotation-blocked` | 18 | Passed: 100% of the other servers' 593,792 attempts. |
| `rotation-emergency` | 18 | Passed. Four emergency rotations half-accepted 5,572 connections and broke no session. |
| `rotation` | 18 | Failed at 92.1%. The runner had divided the flood by both filters and given each one worker, although only one was in the path for most of the run. Filters are now sized for the fewest that ever share the flood. |
| `rotation` | 24, beside other tests | Failed on the worst second alone, 97.9% (99.97% overall). The lab's router dropped sends while the flood crossed it twice, through the filter without a keyring; no server shed a SYN. All probes passed. |
| `rotation` | 32 | Aborted after 3,091 late attempts: six router workers saturated whenever the servers took the flood, so other tests were not the only cause above. |
| `rotation` | 32, 8 router workers | Passed: 99.9992% of 4.38 M attempts, worst second 99.94%. All 14,000 old-secret cookies before 134 s were accepted, and none of 3,000 from 139 s. The router still dropped about 4% during the four seconds without a keyring. |

Pinning became the default for heavy loads from 24 cores after it decided a full-size run ([generators.md](generators.md)).
The demo with it, on 32 cores with a load average above 38, reached 99.975% and a p99 of 630 ms: worse than the unpinned
baseline, as expected when other programs use the pinned cores. The two were not compared on an idle machine.

On 2 cores the demo first ran at a scale of 0.04. That passed once with both cores fully used, and was invalid twice when
other jobs took part of them, so it now runs at 0.02.
