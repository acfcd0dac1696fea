# A second program for the filter, on DPDK

## Problem

The customer has one machine for filtering. The 15 M SYN/s of the main job had taken 18, and on one machine the XDP program stopped at 3 to 5 M. The vector
pipeline needs about 70 cycles for a SYN, but only the tunnel fed it.

## Options

These are a prototype's figures: DPDK 22.11 on a shared Xeon VM at 2.95 GHz, one frame for each SYN, a client mix with 10% IPv6, and medians of five alternated
runs of 1 s. None is from a physical card.

| Transport | M SYN/s on one core | Verdict |
|---|---|---|
| XDP on a veth | 3.5 | Stays the default, because it works without its process. |
| DPDK on memif, zero-copy | 12.4 (11.3 to 12.7); a reflector had 19.3 | Chosen. It reached 66.8 on five cores, and 145 on fifteen of an idle machine. |
| DPDK on memif, with copies | 6.0 (5.5 to 7.8) | Only a client can be zero-copy, so the filter is the client. |
| DPDK's `net_af_xdp` behind the XDP program | 0.32 to 0.41, in copy mode on a veth | Left out. |

The last is the safest shape. The XDP program redirected only SYNs to the socket, and only while a heartbeat was less than 10 ms old. A pause or a kill then lost
10 to 14 ms of SYNs and no segment, after which XDP answered. But nothing here has zero-copy AF_XDP at a real speed. DPDK 22.11 also attaches a program of its own
and hides its sockets, so the prototype detached that and searched the descriptors. 24.11 has `use_pinned_map`, which was not tried. Return to it with a card.

Owning the port costs more at a fault: the prototype lost all traffic for 118 to 149 ms at a pause and 132 to 236 ms at a kill, until BFD withdrew it. No session ended.

## What each part gained

The prototype removed each change alone, from 11.6 M/s (10.7 to 13.9):

| Without | M SYN/s | Kept |
|---|---|---|
| Mbufs packed across pages | 8.8 | Yes. Without hugepages DPDK puts one mbuf in each page, and all then share one cache set. |
| Batches of 128 (32 instead) | 9.5 | Yes |
| Prefetching frames | 9.7 | Yes |
| Prefetching during the previous batch; memif's descriptors; huge pages | 10.8; 11.2; 11.5 | Within the noise there. The worker's later tuning has its own entry. |

## Queues, not shedding

The prototype's loss of sessions' frames, and its M replies/s, with one core:

| Policy | At 15 M/s | At 26 M/s | At 65 M/s |
|---|---|---|---|
| None | 22%, 11.8 | 53%, 12.1 | 81%, 12.5 |
| Shedding by the backlog's length | 1.6%, 2.4 | 38%, 0 | 73%, 0 |
| The cheapest shedding, without priority for proven sources | 0.008%, 7.6 | 0.16%, 0 | 56%, 0 |
| **A queue for sessions** | 0, 11.4 | 0, 11.5 | 0, 11.6 |

Reading a frame costs half as much as answering it, so a filter that sheds soon answers nobody. The product has no shedding, also on a card that cannot steer: there it
keeps answering at its capacity, says so in `/status`, and stays in the path by the [asymmetric BFD timers](overloaded-filter-liveness.md).

- **Steering is only a priority.** Every queue runs the same code, so a card that refuses, ignores or misreads a rule cannot cause a wrong verdict.
- **The control rules match the host's addresses,** which a thread follows. The first plan was the ports of BGP and BFD, but a flood from source port 179 would
  then choose the control queue.
- **A worker serves the control queue,** not the TAP's thread. Otherwise BFD would keep announcing a filter whose workers have stopped. A stall of another worker than
  the first is still left to the probes and the watchdog.

### BFD at five times the capacity

The product with one worker on memif, on a busy Xeon VM, and BIRD at both ends with the example's timers. A throwaway router flooded the SYN ring and joined BFD to a TAP
device. It either sent those frames on the control queue, or dropped BFD's frames in the same proportion as the flood's. Three runs of 10 s each:

| Queues | Capacity, M/s | Offered | Answered | BFD's frames lost on the way in | BFD failures |
|---|---|---|---|---|---|
| Steered | 10.0 | 50 | 10.3 (9.7 to 10.9) | 0 of 3,640 | 0 |
| One | 8.8 | 44 | 9.7 (9.2 to 10.0) | 77% | 0 |

The capacity is one run of 2 s. `bench/run dpdk` measures the sessions' loss.

## The host's frames

The prototype used `net_tap`. The product reads and writes a plain TAP descriptor, in 60 lines: the thread can sleep on it, no plugin is needed, and the device can be
persistent, so addresses and BIRD's configuration survive a crash. virtio-user would be faster, and needs `/dev/vhost-net`; BGP and BFD are about 100 frames/s.

## Idle workers

A spare must not occupy twelve cores. Receive interrupts were not tried, because memif's zero-copy mode and some drivers lack them. A worker instead sleeps for 50 µs after
an empty poll while it sees fewer than 256 frames per millisecond, and for 1 ms after 2 ms without a frame. It polls again as soon as one round finds 256.

The product, with one worker and rings of 2,048 on memif, on a busy Xeon VM; the range of three runs of 1 s:

| SYN/s | 0 | 100 | 10,000 | 100,000 | 200,000 | 500,000 |
|---|---|---|---|---|---|---|
| Share of its core | 1.7 to 1.9% | 3.0 to 3.2% | 7.5 to 8.3% | 9 to 11% | 12 to 16% | 96 to 97% |

**Cost.** A flood that starts after silence overflows the ring during the long sleep. In nine starts each, 1 M/s lost nothing, and 5 M/s lost 3,284 to 3,823 SYNs,
which is 0.7 ms of it. A long sleep of 0.1 ms would avoid that, at about four times the idle CPU.

## What the tests found

| Guess | What happened |
|---|---|
| A driver refuses a rule that it cannot match. | igb accepted "TCP without SYN" before an RSS action. Its parser for that action reads no pattern, so it would have sent every frame to the sessions' queues, and `/status` would have claimed protection. Each pattern is now validated with a single queue first. |
| A buffer of the frame's size, rounded up to 1 KiB, avoids chained mbufs. | e1000e has only powers of 2, and split a 9,000-byte frame, which was then dropped as truncated. |
| One lost frame in 512 on e1000e is a fault at the ring's wrap. | The filter had received and transmitted each. The period was that of one mbuf, which spanned two distant small pages, and QEMU's Intel cards skip a buffer that they cannot map in one piece. With hugepages none is lost, so those guests reserve some. |
| The tunnel's handling of a reload is enough. | The tunnel passes everything, but here the frames of a removed address went to the host. The test that all daemons share found it. |

## Not done

- No tested driver accepts the rules for segments, and QEMU's igb applies none of those that it accepts. Their effect is measured only with a memif peer that sorts the frames.
- Bonds, and a second port.
- ThreadSanitizer does not run this program, because it cannot see the fences in DPDK's rings and libraries.

## The queues in 0.4.0

| Queues, with W workers | Frames | Flow rule |
|---|---|---|
| 2W | The host's: BFD, BGP, ARP, neighbour discovery | By the addresses of the TAP device and its VLANs, and for ARP and solicitations |
| W to 2W - 1 | Sessions' segments and completions | TCP without the SYN flag |
| 0 to W - 1 | SYNs and everything else | None: the card's hash |

The queues only set priorities: each handles any frame. The emulated igb accepts the rules for ARP and for the host's IPv4 addresses. After a reload, the frames of a
removed address are still returned, until a restart. The package's udev rule gives the VFIO groups to the group `syntick`, so the unit runs without root.
