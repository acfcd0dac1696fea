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
