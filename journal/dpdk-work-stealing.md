# DPDK workers steal SYNs from each other

## Problem

RSS gives each worker the same share, so the slowest one at each moment set the [main job's](one-filter.md) loss. On the Xeon one vCPU's rate varies between 6 and 12 M SYN/s
from one 20 ms to the next, and the hypervisor also stops it for milliseconds. A worker with a mean of 10 M still loses frames at 8.3 M, while the others have time.
An attacker who knows a card's hash can cause the same on purpose.

## Options

| Option | Verdict |
|---|---|
| Longer rings | They outlast a stall, but not 20 ms of a busy sibling thread. For one or two workers 16,384 costs 2 to 4% more than 4,096, but twelve share the last-level cache. |
| Moving entries of the card's RSS table | A control operation, and too slow for a stall. memif has no such table. Not built. |
| A software ring between receiving and filtering threads | Every frame would cross cores once more, and a receiving thread stalls too. Not built. |
| **A worker with room in its batch fills it from another's ring** | Chosen. It costs nothing while every worker keeps up. |

## Design

- A receive ring has a lock, which is only tried and is held only during the driver's receive call. That is about a fifth of a saturated worker's time, so most stalls leave the ring free.
- Others may take from a ring that has not been seen empty for 100 µs. Without a recent burst they may not, because its worker may be asleep.
- A worker serves its own ring first, and transmits only on its own. It does not steal while its segments have a backlog, nor for 10 ms after its transmit ring was full.
- Only SYN rings are shared, and only if the card has accepted the rules for segments. So no session is reordered. UDP and fragments for a service's address can be.
- The SYN queues share one mempool. With a pool each, a card's transmit rings could hold all of a victim's mbufs. A worker frees as many mbufs as it takes, so it mostly stays in its own cache.
  The pool's ring is DPDK's default, in which a stalled thread blocks the others. `ring_mt_rts` would not, but its lagging tail could refuse a free and leak the mbuf.

## Result

Two workers and two generator cores on the busy Xeon, with a paced flood over memif and 50,000 segments/s. Each variant ran 15 trials of 0.2 s, in random order. The loss includes the
bursts with which a stalled generator catches up.

| Variant | Ring | 13 M SYN/s: loss; trials without any | 16 M SYN/s: the same |
|---|---|---|---|
| Before [the mbufs' prefetches](dpdk-memory.md) | 8,192 | 0.48%; 6 | 5.9%; 0 |
| With them, without stealing | 8,192 | 0.25%; 7 | 0.62%; 5 |
| With stealing | 2,048 | 0.22%; 5 | 0.32%; 2 |
| With stealing | 8,192 | 0.27%; 12 | 0.09%; 8 |
| With stealing | 16,384 | 0.27%; 12 | 0.15%; 11 |

At 13 M the loss comes from a few trials, and stealing did not reduce it.

The main job at 100 M on the Xeon, at 88deaa70, one run each. **None passed.** The hypervisor's share fell with the ring size, so these runs do not tell the two apart.

| Ring | CPU time stolen | Flood answered | Players within 3 s |
|---|---|---|---|
| 16,384 | 15% | 72.8% | 94.57% |
| 4,096 | 8.4% | 94.3% | 99.44% |
| 2,048 | 1.6% | 98.96% | 99.94% |

The last lost most of its frames in four seconds, in which the generator fell short too. Packing memif's mbufs has since removed up to half of the cache lines that a descriptor costs, so the scenario has 4,096.
