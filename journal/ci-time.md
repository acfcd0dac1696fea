# The time of CI at 47 minutes

## Problem

`.ci/run` took 2,831 s on 32 cores, against a limit of 45 minutes, and the DPDK filter was about to add tests.

| Part | Time | Limited by |
|---|---|---|
| Build phase | 725 s | CPU. clang-tidy takes about 25 CPU seconds for each of 361 files, or half of the phase. |
| Tests on processes | 1,155 s | Workers. Each sanitizer had five, and `test-linux` twelve. |
| Guests, beside the exclusive tests | 497 s | CPU, after every worker had waited for the downloads |
| Audit | 454 s | Its timelines |

The 1,815 tests of tests/linux took 14,438 s of a worker and 2,897 CPU seconds. So a worker uses a fifth of a core, and most cores were idle for 19 minutes.
With 20 workers on 8 cores that also ran a compiler, those tests took 778 s, and none failed for the load. CI had taken 923 s for 1,393 of them on 10 cores.

## Changes

The gains are estimates from the times of single tests. The machine was not idle for a whole run.

| Change | Gain alone |
|---|---|
| `test-linux` has 16 workers on 8 cores, and the sanitizers 9 and 8 on 7 and 6. `make test` starts with them. | 400 s |
| The linters, the forgery count and the simulations run as SCHED_IDLE, from their build until the audit, off the scenarios' cores. | 400 s |
| ThreadSanitizer runs one row of each matrix, and the rows that differ only for the BPF programs run under no sanitizer. Every row still runs without one. | 100 s |
| Tests that wait for a minute or more start first. | Up to 150 s of tail |
| QEMU and the kernels are downloaded in the build phase. | 40 s |

That gives about 32 minutes: 5 to install and build, 11 for the tests on processes, 8 for the guests and 8 for the audit. `test-system` took 631 s on 8 cores
of a busy machine, and so sets the second figure.

Under ThreadSanitizer and 18 workers on 8 cores, a scenario was invalid for an event that came 1.4 s late. So every test of the
lab's runner is now `real_time`: it has two cores, after the tests that wait or in `test-system`.

## The RTNL lock is the limit

Wrong guess: that only CPU limits the number of workers. With 28 workers on 8 cores, beside other runs, a netlink request waited for a median of 0.08 s, and
three tests missed their 2 s for a loss report. Samples of the blocked tasks' stacks showed the holder. When a device is deleted, `tcx_uninstall` waits for an RCU
grace period of 30 ms for each of its hooks, under the lock, and XDP's dispatcher does the same. That was 70% of the time. At an estimated 0.1 to 0.15 s for each
of CI's 3,400 tests with namespaces, no number of workers gets that phase much below 8 minutes.

| Change | Why |
|---|---|
| 39 workers in all, instead of the 45 first chosen | More only wait for the lock. |
| Short and long tests are mixed by a hash of their ids | With the long modules first, the second half had only short tests, and so several times the rate of deletions. |
| The tests of that 2 s limit are `exclusive` | The limit is unchanged. The report while the lock is held has its own test. |

Expedited grace periods would remove the limit, but that is a setting of the whole machine.

The first whole run with 39 workers reached the guests after 18.5 minutes, but four tests failed while the load average was near 110. In one, a server took over 30 s longer than
its timer to add a route; in another, a step that runs `nft` took about 7 s. The second is explained below; the cause of the first is inferred. So that phase now has 29 workers, near the 26 that had shown no such
stall: 12, 7 and 6, with `make test` after the scenarios.

## One test starved its neighbours

The namespace lab once failed with 14 response timeouts and an expired BFD session, after its clients and its servers' feeds had stalled for 8 s. Wrong guess:
that the number of workers was the cause. `test_kernel_preemption.py` had held the scratch's locks during those seconds. Its waiting packets loop through the backlog, so
every task that sends or receives on such a CPU also runs 2 ms of softirqs: 50 datagrams over the loopback took up to 115 ms instead of 0.27 ms. The test ran `nft` before
it released the locks, and took 8 s in two of its rows. In both intervals, none of the other workers began a test.

It now loads its rules first, holds the locks for 0.2 s, and is `exclusive`. The lab's tests stayed where they were: as `real_time` they would add an estimated
three minutes to each sanitizer's step.

The same run showed F17. The router's BIRD took 0.2 and 0.4 s to remove the BFD session of a closed BGP session, so that session came up once more, and the filter
rejected its successor's discriminator for 2.55 s each time. It is [fixed](overloaded-filter-liveness.md#the-second-departure-f17).

## Not used

| Option | Why |
|---|---|
| clang-tidy on unity builds | About 150 s. For one file, parsing took 4 s, the matchers 11 s and the analyzer 10 s. The analyzer and some checks skip included sources, and nothing would check that a file compiles alone. |
| Cores of their own for the linters | It moves the work, and the waiting tests still leave their cores idle. |
| One pool of cores for all waiting tests | Tests that pin threads take the first CPUs of their set, so 45 workers would meet on two. |
| The audit's halves side by side | 200 s, but a stall of 0.1 s makes a run invalid, and [that has happened](bugs/audit-clients-stall.md). |

## Open

The scaled `overload` scenario floods at 1.5 times a capacity that it has measured seconds before. Once, with a compiler on the same cores, it measured 63 k SYN/s and then
answered 91 k, so too few attempts were refused. A larger multiple meets F16. CI keeps its background steps off those cores, but a host whose speed changes by half can still fail it.
