# The filter on real drivers

## Problem

The filter had only met veth. On emulated igb and virtio_net cards and on a bond it lost traffic while it reported ready:
every session frame above 1,024 bytes (igb), all frames (virtio_net), every SYN (a bond), and all SYNs of the queues that
virtio_net adds when a program is attached.

## Zero-copy: removed

Seven faults were all in zero-copy mode, where session frames also pass through the socket's memory and rings.

| Fault | Possible repair |
|---|---|
| Intel cards round a 1,792-byte buffer down to 1,024 | 4,096-byte frames; worked on igb |
| virtio_net has no headroom for `XDP_TX` | A list of drivers to avoid |
| A late worker's replies fill the ring that `XDP_TX` uses | At most 64 queued replies; worked on igb |
| ice, i40e and ixgbe stop polling when the socket's ring is full | No `XDP_USE_NEED_WAKEUP`; not testable here |
| No zero-copy at a jumbo MTU | Multi-buffer sockets |
| ixgbe and mlx5 allocate and copy for each `XDP_TX` | None |
| **Opening or closing a socket resets the queue** | None |

The last one decides. `ice_qp_dis` even drops the carrier, and a crash closes the sockets, so a crash would lose session
frames on every driver. The speed that zero-copy might have had was never measured, and the XDP program now answers every
SYN without a socket. ca2dd01 has the code.

Copy mode has two faults of the same kinds:

- Its replies use the stack's transmit rings, which igb, igc and virtio_net share with `XDP_TX`. `SO_SNDBUF` now limits them
  to a quarter of a ring. This rests on the source alone: the emulated igb sends at once, and 20 bursts of 400 SYNs lost no
  session frame with the limit or without it (three runs without).
- `__xsk_generic_xmit` returns success and sends nothing if the queue has no transmit half, which is true of the queues that
  virtio_net adds. Counting the queues again after attaching would thus have swallowed their SYNs. `ethtool -l` does not show
  the difference and the netdev family lists queues only from Linux 6.8, so each socket is probed with one invalid
  descriptor. Such a queue borrows another's socket for its replies, which is why a reply has a frame of its own.

The runs cannot tell the speed before these changes from that after. `bench/run veth`, three alternated runs on 32 idle EPYC cores, as multiples of synproxy's rate:

| | Before (3764feb) | After (0bc1613) |
|---|---|---|
| AF_XDP | 2.72 (2.53 to 2.92) | 2.78 (2.71 to 3.03) |
| Offload | 12.9 (11.9 to 15.0) | 13.2 (11.3 to 13.9) |

## Bonds: one program, on the bond

| Option | Result |
|---|---|
| A program on each member | Simplest, since all state is per queue. But a member that joins while the process is dead has no program, and its frames are lost. Not built. |
| One program on the bond, state per CPU | Needs no table, but a socket belongs to a device and a queue. Not built. |
| **One program on the bond, and a table from member to states** | The kernel gives it to new members. An unknown member uses a spare state, and returns SYNs unanswered. The lookup is compiled out for a plain interface. |

The MAC address moved from the program's constants to its state, because a bond changes it on a failover.

## Noticing lost frames

| Signal | Verdict |
|---|---|
| The `xdp_exception` and `xdp_devmap_xmit` tracepoints | They cover most drivers, but attach to the whole kernel instead of one device. Not built. |
| Frames returned against `tx_packets` | Used where the driver counts XDP frames promptly. I first listed ice, wrongly: it cleans its ring, and counts, only when the ring is nearly full. |
| The driver's failure counters | Used on all. |
| A packet socket on the interface | Used. It sees only what the program passed, so it costs the flood nothing, and it needs no theory of why a frame was passed. |

The comparison found a fault that no counter shows. On 6.12.95 a veth queues `XDP_TX` frames at its peer and does not wake it,
unless the peer has a program. A bond test stalled, I suspected the bond, and `/ready` said "did not transmit 16 of the last 16".

Receive overflows do not end readiness: an attacker could then take the filter out of the path. At first any transmit loss
of a tenth did. Then a flood of 1.5 M SYN/s on a busy machine overflowed a veth's peer, 21% of a second's replies were dropped,
and `watch` would have ejected a filter that still answered the rest. Above 200,000 frames per second the limit is now half.
The cost: one dead queue among several goes unreported during such a flood.

A burst test first lost 6 to 15 session frames, which I took for the shared transmit ring. The card had received 13,446 of
14,686 frames: the burst had overflowed its receive ring of 256, before any program ran.

## Left as it is

In 6.12, bnxt_en and igc stop the device for every change of program. A restart could adopt the attached program instead of
replacing it, but neither card can be emulated, and an upgrade would still replace it. The manual says to remove the filter first.
