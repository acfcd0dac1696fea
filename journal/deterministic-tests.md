# Deterministic tests

## Problem

A CI run failed with every test passing. A sanitizer log held one line: `Unable to get registers from thread N.`

## Cause

The runner sent SIGKILL to the client generator as soon as it printed its results. At that moment LeakSanitizer had stopped
the process with ptrace for the leak check, which was therefore also lost.

| Short lab runs with AddressSanitizer | Runs that left a sanitizer log |
|---|---|
| The runner kills the generators | 8 of 100 |
| The runner waits for their exit | 0 of 100 |

## Decisions

| Chance failure | Change | Rejected, and why |
|---|---|---|
| A test's deliberate SIGKILL hits an exiting process | `.ci/run` ignores that exact line. A heap overflow, a leak, undefined behaviour and a data race still fail it, also next to that line. | Disabling the leak check in those tests would hide leaks. |
| A concurrent run takes the ports of a restarting node | Each run and test process has its own loopback address. | Retrying the bind leaves the other run receiving the node's packets. |
| One of 26 dead sessions matches a live cookie, in about 1 run of 300 | The test has about 220 dead sessions. | A lower limit would weaken the test. |
| A slow flood misses its rate on a shared core | The pacer allows a burst of at least 512 packets. | An unlimited burst overflows the socket buffers after a pause. |

## Limit

With a load average of 50 to 350 on the same cores, up to 20 of about 560 tests failed, nearly all of them scenarios, which run in
real time. The runner reported at least 10 of those runs as invalid.
