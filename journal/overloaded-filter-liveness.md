# An overloaded filter stays in the path

## Problem

A model tester sent a filter nine times its capacity. The router's BFD packets shared the full receive ring, the filter's BIRD missed three and declared the session
down, and the servers got 97% of the flood (X6). In one run of the Linux demo a healthy filter's session also went down while the router's timer had not expired (F7),
so there too it was the filter that had missed the router's packets for 150 ms. Why it missed them was never found.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A control link for BGP and BFD | It needs a second port on both hosts, since a VLAN shares the rings. A dead data link with a carrier would go unnoticed for ever. |
| A receive queue of its own, by flow rules | It depends on the card, and neither veth nor the emulated cards can test it. It does not help when the card's own buffer overflows. It remains the way to protect sessions. |
| Shedding until the ring has room | It ends at about 2.5 times the capacity ([xdp-overload.md](xdp-overload.md)), and cannot shed forged ACKs. |
| BFD's demand mode | BIRD 2.0 lacks it, and a filter that receives nothing would stay. |
| **Timers that differ by direction** | Chosen. It is configuration in standard BFD, and needs no hardware. |

In BFD each end announces the multiplier that its peer applies. The filter announces 15 and sends every 10 ms, so a dead host leaves after 150 ms. The router
announces 255, the highest value, and sends every 10 ms. At 90% of loss, 255 losses in a row have a probability of 2 × 10^-12. At 99% it is 8%, so this ends
near 20 times the rate at which the filter reads frames. Both figures assume independent losses.

**Cost.** A filter that sends but receives nothing leaves after 2.55 s instead of 150 ms. At 50 ms between the router's packets that would be 12.75 s.

**Wrong guess:** that the filter's own packets are safe, because it transmits no more than it reads, so that 3 × 50 ms could stay. On a testbed whose return path shares the filter's CPU,
the ring behind the filter overflows too, and the router's timer expired three times in 75 s of floods. Five times as many packets in the same 150 ms left no expiry in the same 75 s, in one run.
Servers share the node's file, so the router now asks them for a packet every 200 ms, which keeps their 3 s.

## BFD was one of four

| What else depends on received frames | Without a change | Change |
|---|---|---|
| BGP keepalives | TCP tries about ten times before the hold timer ends, so about a third fail at 90% of loss (calculated). | Hold time 0 |
| The router's ARP and NDP | After three lost probes the entry fails, and the router drops the service's traffic while BFD stays up. | `mcast_resolicit` 255 |
| The filter's ARP and NDP | Its entry fails, it cannot send BFD, and the router withdraws it. | The same, which the filter sets itself |

Linux probes about twice a minute, so a flood of a few seconds shows neither ARP fault. `ucast_solicit` would also keep the entry, but would take minutes to find a
new MAC address. Permanent entries never would.

## A stall of the filter's BIRD (F7)

It stays open: to the router, such a stall is a dead host.

| Option | Verdict |
|---|---|
| Real-time priority for BIRD | Beside 20 busy loops on one CPU, a thread that sleeps 10 ms had a longest interval of 10 ms with `SCHED_FIFO`, and of 16 ms at the unit's nice -20 (one run of 20 s). Competing tasks do not explain 150 ms, so it was not adopted. A paused vCPU or [a long system call](faults-at-peak.md) would, and no priority helps there. |
| A multiplier of 28 | Argued. It nearly doubles every failover, and only moves the limit. |
| BFD replies from the XDP program | Not built. It would outlast a stall, but an overloaded filter reads too few of the router's packets to rely on it, and the DPDK filter would need its own. |

## The second departure (F17)

The router's BIRD deletes a dynamic neighbor's BFD session when BGP closes, and creates one with another discriminator. If the filter's session is still up, it rejects the
new one, expires 2.55 s later, and ends the BGP session that has just started. CI met that when the router's BIRD lacked CPU time. `birdc restart` of the filter's protocol shows it every time.

| Option | Verdict |
|---|---|
| No `bfd on` in the filter's BGP | Argued. With hold time 0 and no TCP keepalive in BIRD 2.0, it would never notice a router that has lost the session. |
| Reconnecting after 4 s instead of 1 s | Argued. Every failover would then last as long as this rare one. |
| **A static BFD neighbor on the router**, which `syntick router insert` and `restore` write | BGP starts once instead of twice. The router sends 100 packets/s to a retired filter until its file is deleted. |

A restart of the router's whole BIRD still replaces the session.

## Results

`tests/linux/test_overloaded_filter.py` polls the filter's ring every 50 ms, sends ten times that capacity for 6 s, and speeds up ARP and NDP. One run of each row for IPv4 and for IPv6, with the filter still at 3 × 50 ms, as in the next table:

| Variant | Result |
|---|---|
| All changes | No BFD failure. The filter read 11% of the frames and answered 99.7% of those. The server got 9 or 10 frames, as many as its own BFD and ARP. |
| The old BIRD file on the router | Three BFD failures in each run |
| Without the filter's `mcast_resolicit` | A BFD failure in one run, and a failed entry in the other |
| Without the router's | Failed entries in both runs |

With a saturated CPU instead: one veth queue on one vCPU, which also forwards the replies, three senders, Linux 7.3, a busy machine, and three pulses of 6 s.
None had a BFD failure, and the server got 0% of the flood.

| Capacity | Flood | Replies, as a share of the capacity |
|---|---|---|
| 84,000 SYN/s, slowed by 250 nftables rules | 10 times | 0.88 (0.86 to 0.96) |
| 348,000 SYN/s | 3.8 times, all that the senders reached | 0.58 (0.51 to 0.63) |
| 449,000 SYN/s, with `overload_shedding = false`; two pulses | 3.0 times | 0.86 and 0.92 |

The missing replies are the price of shedding, which keeps reading the sessions' frames: in the first row the filter read about six times its capacity.
