# The time of `make test`, and invalid runs

## Problem

`make test` took 29 minutes on two cores. It ran one test at a time there, though most tests wait on timers, and it
included every scenario, 940 s of real time.

## Changes

| Change | Measured |
|---|---|
| The scenarios, the namespace lab's stages and the long routing tests move to `make test-slow` | About 1,330 s of test time leave the default run. |
| Four workers on two cores, not one | 743 s of test time took 202 s, on a busy host. |
| A unit test's own sources compile at `-Og` | Four files: 17.7 CPU seconds at `-O2`, 12.9 at `-O1`, 11.0 at `-Og`, 10.3 at `-O0`. The test programs' run times did not change noticeably. The simulation stays at `-O2`. |
| The route, firewall-table and longest watch tests move too | 391 s became 275 s for the Python tests, on a busy host. |
| Each unit test program compiles as one unit | Not shown: the builds before and after ran under different loads. |
| A precompiled header for GoogleTest and JSON (not used) | 10.3 s became 9.8 s, and each test program would pay 8 s to build it. |

From a fresh clone on two cores, while other work loaded all 32 and slowed those two:

| Load average | Build | CTest | pytest | Total |
|---|---|---|---|---|
| 20 to 70 | 296 s | 44 s | 276 s | 616 s |
| 45 to 180 | 287 s | 54 s | 367 s | 708 s |

Wrong guess: that the forgery test could have one core of CI's test phase. It takes 28 CPU minutes, so it runs on all cores
beside the linter.

## The second round: matrices of real servers

The tests of Linux hosts then grew to 1,056 cases, and `make test` took 15 minutes again. All times are single runs on two cores of
a shared 32-core guest, without ccache. Other work slowed them: the same simulation seed took 27, 34 and 59 s in the first three.

| State | Load average | Build | CTest | pytest | Total |
|---|---|---|---|---|---|
| Before (parts timed separately) | 45 to 110 | 234 s | 81 s | 619 s | 934 s |
| One row of each matrix, one seed of 200 servers, five workers | 30 to 60 | 250 s | 57 s | 283 s | 594 s |
| No benchmarks in the build, three more tests moved, new tests added | 35 to 65 | 257 s | 77 s | 270 s | 612 s |
| That seed with 20 servers, four XDP tests moved, six workers (parts timed separately) | 18 to 45 | 215 s | 39 s | 202 s | 456 s |

Each row of a matrix starts a server, at 0.6 to 1 CPU second, and the 106 rows of the admission suite alone took 375 of 2,422 worker
seconds. `tests/support/selection.py` keeps one row of every such test in `make test`, so that a new matrix costs one row. That and
eight moved tests took pytest from 619 to 295 s, and from 705 to 379 CPU seconds. `make test-slow` and AddressSanitizer run the other
rows. ThreadSanitizer skips the 142 that differ only in packets or firewall rules.

| Not used | Why |
|---|---|
| One server shared by the rows of a matrix | After sampling it could save about 25 CPU seconds, in the admission suite, whose tests count the accepts of a fresh server. Not built. |
| `-O0 -g0` for the unit tests | `keyring_test` compiled in 9.0 s against 7.6, which is noise. |
| `-O2` for `filter_test` | It ran for 18.8 s against 19 to 21, and took 7 s longer to compile. |

With five workers, two scenarios on two cores were invalid: a generator sent 97.4% of its flood. They moved to `make test-slow`, and the
one that stays is marked `real_time` and runs alone.

Wrong guess: that the stalls of all tests at once came from the disk. One of 23 s also hit five namespace tests whose files were all
in memory. The suspect is the RTNL lock, held by another run; that was not confirmed.

## CI

`.ci/run` took 33 minutes on 32 cores; the aim is 15. The build phase keeps every core busy for 7. The tests reserve about
26,000 core seconds, or 14 minutes, because a guest, a scenario and an audit each need idle cores. So 15 minutes is out of reach without
dropping tests or accepting invalid runs.

The test steps now wait in a queue for cores of their own. The slow namespace tests, which use under half a core each, are apart from the
scenarios and have 8 workers on 10 cores. The sanitizers' unit tests (170 and 220 s, on one core for most of it) and the exclusive tests (200 s on one core)
run beside the guests instead of before other tests. By the steps' separate times that gives about 28 minutes; the whole run was not timed here.

The two halves of the audit could run side by side on 16 cores each and save 3 minutes, since each audit uses about one core. Of five
runs on two or three cores of a busy host, three were valid, one had three BFD failures, and one sent 62% of its flood. They keep all cores.

## One test bed

`harness.testbed.Testbed` owns the namespaces, links, directory and launcher of every topology: the namespace lab, the runner's Linux
nodes, both benchmarks, and the kernel, filter, probe, audit and driver tests. The topologies stay subclasses, because their links differ on
purpose. `harness.processes.Process` replaced six ways to start a daemon. Linux ties the parent-death signal to the starting thread, so only
the main thread's children get one. The guests' agent keeps its own `Popen`, because it runs without the repository's modules.

## A late event is the lab's fault

A runner that was starved of CPU applied events up to 8 s late. An activation overtook the staging of its secret, and the judge
reported P1 as violated. Lateness is now a reason for an invalid run, like a generator's shortfall, and an invalid run judges
no promise. The limit is 1 s; in the 18 scaled-down scenarios on a busy host the latest event was 0.2 s late. A fixed limit alone would
still allow overtaking between close steps, so a rotation step must also be complete before the next is due.

A `reject` probe passed without any SYN-ACK, since nothing was accepted. It now needs 99% of them, as an `accept` probe does,
and each scenario's test names the promises that it must exercise.

## Calibration on a fast CPU

The scaled `overload` scenario limits the filter to 0.02 cores, and a fast CPU answered 62.8 k of 63.7 k SYN/s within that. A lower
limit would only have moved the failure to a faster CPU. The calibration now repeats at 2.5 times the rate until the filter
saturates or the machine cannot generate the flood.

## Which scenarios fit a machine

`lab/run-all` skips a scenario whose estimated CPU exceeds 75% of the cores. `reconnect-storm` is the busiest that has passed,
at 74% of 30 cores. A scenario with a latency criterion needs every worker at 55%, which for `peak` is 35 cores; on 32 it passed
one run in three. No machine with 35 cores was available to confirm that it passes there.

## Rebalancing CI at 42 minutes

`test-linux` took 16.5 minutes, while the other steps of its phase ended after 10 to 13, so it has 12 workers instead of 8. The sanitizers' unit
tests took 10 minutes beside the guests. Most of that was `simulation_test`, one process on a virtual clock, which now runs in five shards in the
build phase. The guests' cases sum to 3,900 s with [the new CPU model](bugs/guest-start-timeouts.md), or about 6 minutes on 12 workers. By the steps'
separate times that gives about 35 minutes; the whole run was not timed.
