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
first start timed out. Now that takes 34 s, but **the restart under busy sessions still timed out**.
On four cores beside eight busy loops, the first start took 38 s with two emulated CPUs and 47 s with three, so the drivers' guests keep two.
Both runs failed after the first starts, the one with two CPUs again at the restart. The gain of the kernel tests' third CPU was not measured.
