# Nodes in emulated guests missed their 60 s to start

CI found it on a slow, noisy machine: ten cases of tests/drivers failed, most with no `listening` event or no answer to `/ready`. Commit 959934e
had passed with a limit of 180 s in `machine.py`, which 1370c12 restored to 60 s.

## Causes

A node answers only after Linux has verified its programs. In a 6.12 guest, on a busy AMD EPYC host, single runs:

| | a031130 | cbcd11e | cbcd11e, with the new CPU model |
|---|---|---|---|
| Instructions of `syntick_steer` | 20,082 | 32,780 | the same |
| Instructions that the verifier processes | 134,762 | 304,603 | the same |
| Its `BPF_PROG_LOAD` | 4.1 s | 8.1 to 10.1 s | 3.3 to 4.2 s |
| All `BPF_MAP_CREATE` | 0.35 s | 0.3 s | 0.14 s |
| A first start on igb, until ready | | 14.1 s | 8.2 s |
| A restart there, under busy sessions | | 17.9 s | 8.8 s |

1. **QEMU copied memory one byte at a time.** The verifier inlines about 500 helper calls, and for each it allocates, clears and copies its data
   of every instruction. With `-cpu max`, Linux does that with `rep movsb` and `rep stosb`.
2. **A test's own load competes with the start.** In the upgrade test, on two emulated CPUs, the same load of the program took 10.7 s instead of 3.6 s.
3. **Suspected, not shown:** the late cases failed about when three Debian systems are installed on disk, and each guest had two host cores.

## Fix

The emulated CPU has no fast string features. The guests that run the kernel tests have three CPUs. CI gives twelve guests 30 cores and a tmpfs,
and runs no sanitizer beside them. No limit or load changed, and neither did the product.

| Not used | Why |
|---|---|
| `init_on_alloc=0`; a CPU without SMAP, PKU and MPX, or without AVX | Each was within the noise. |
| Fewer map lookups in `Context`, which makes about half of the inlined calls | Not built. It would save an estimated quarter of the time, but put a call on every packet's path. |

## Tests

All 36 cases passed with six to nine guests on eight cores.

To reproduce the failure, `test_server_accepts_connections_with_and_without_a_filter[6.12-igb]` ran on two cores beside four busy loops. Before, its
first start timed out. With the fix above that took 34 s, but the restart under busy sessions still timed out; the next section fixes that.
On four cores beside eight busy loops, the first start took 38 s with two emulated CPUs and 47 s with three, so the drivers' guests keep two.
Both runs failed after the first starts, the one with two CPUs again at the restart. The gain of the kernel tests' third CPU was not measured.

## The restart under busy sessions

A node binds its admin port before it loads its programs, and answers only afterwards. So a slow start shows as one `/ready` request that
exceeds the agent's 60 s. The polling costs 2 to 3 s of CPU time, and starts no process.

| Cause | Fix | Cost |
|---|---|---|
| The echo server's eight threads took 21 to 45 s of the guest's CPU time during one restart, and competed with the verifier on both CPUs. | It has one thread, with epoll. | None. The clients are unchanged, and send faster. |
| Linux 6.12 verified the loop body of `find_non_learning_port` for each of 1,024 ports: 158k of 369k instructions. | The body is a global function, which leaves 223k. The gain in time was within the noise. | A call per port, for a source that the bridge has not learned. |

A server's restart in a 6.12 guest on igb, on two cores beside four busy loops, with the smaller verifier count in both columns:

| | Threads | One thread |
|---|---|---|
| Until ready | 38.2, 26.9 and 42.6 s | 17.6 s |
| Packets/s from the clients | not measured, 485 and 462 | 556 |

In that setting the server's `[6.12-igb]` case and the filter's `[newest-igb]` and `[newest-bond]` cases pass.
The filter's timeouts in CI were not reproduced. Its restart takes 7 s on Linux 7.3, or about 20 s beside the busy loops, nearly all in the kernel;
without load, `BPF_PROG_LOAD` is 3.5 of 3.9 s. That is unchanged.

## A boot that hangs silently

One 7.3 guest printed nothing after its `mtrr` lines at 0.75 s, and missed the 180 s to boot. The kernel alone, without a file system or any of this project's
code, did so in 1 of 164 boots, eight at a time on six cores. Both emulated CPUs were then running with interrupts disabled, so no RCU stall could be reported.
The cause, in QEMU or Linux, was not found. `boot_guest` already [repeats a boot that stalls](../emulated-guests.md) before its command starts, and now counts a silent one too.
