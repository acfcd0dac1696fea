# The onset of a flood at a server

## Problem

Linux answered a flood's first SYNs, until 7/8 of the listener's backlog. A client among them whose completion came over 7 s late was
reset after `connect()` had returned: 166 of 3,000 on separate machines, and 60 of 118 after a filter's removal in the audit. Only the
process renewed the hold, so without it this recurred every 7 s (44 of 2,546). A restart also lost the hold.

`reqsk_timer_handler` lowers the SYN-ACK retries from 5 to 2 while the half-open connections exceed half of the backlog and few are young.
At or below half, a handshake has its full 63 s.

## P2 against P7

A burst of real clients and a flood's first SYNs are the same packets until one round trip has passed. If Linux answers more than half of
the backlog, it prunes some, and nobody can tell it which are forged. If it answers fewer, a burst gets cookies that stock Linux would not
have used. I found no stateless way to have both for every backlog. Only the last option was built.

| Option | Verdict |
|---|---|
| Cookies from just below half, always | 65 simultaneous clients at a backlog of 128 would get cookies, and 225 at nginx's 511. |
| Record Linux's SYN-ACKs at egress, and open a pruned handshake from the record | Exact, but it is state for an uncompleted handshake, against P6. |
| Inject duplicate SYNs, which restart Linux's timers | Needs the process, is counted by firewalls, and triples the SYN-ACKs to forged sources. |
| Raise the listener's backlog | BPF cannot, and the process would need to trace the application. |
| A SYN rate | A burst has any rate for a moment. |
| **Stay below half wherever there is evidence of a flood** | Chosen. |

| Evidence | Cookies begin |
|---|---|
| A filter's cookie opened a connection in the last 2 s | At the first SYN |
| The same in the last 60 s | Above 7/16 of the backlog, or 256 |
| Unanswered handshakes fill a quarter of the backlog, and SYNs outnumber completions | At the next sample, within 1 s |
| None | Above 7/16 of the backlog and above 448; at 7/8 or 16,384 at the latest |

So a backlog up to 512 treats a burst as before, and keeps the fault for a sudden flood without a filter, as stock Linux does. A backlog
from 1,024 has no such fault, and gives cookies to a burst above 7/16 of it. At Linux's default of 4,096 that is 1,792, above the 1,500 of
a server's share of a reconnect storm over a path of 300 ms.

A cookie does not name its issuer. The server takes it for a filter's if no SYN has reached the service for 1 s, so its own cookies
do not prolong a hold. The flood's half-open connections now last 63 s, so the limits also require young ones.

## The hold in BPF

Twice a second, the first SYN to arrive sums the CPUs' counters of SYNs and handshakes. The other SYNs read one cache line and the jiffies.
The holds are a persistent map.

## Results

The tests hold completions for 9 s across a sudden flood, a slow one and two kinds of removal, in both families, with and without XDP and
the process. None was reset, and stock Linux reset some in each case. In one run of the audit, 650 of 650 late completions succeeded with the
daemons dead. On separate machines, none of 10,000 failed across an onset at 250,000 SYN/s for each server.

## Wrong guesses

- That the hold would end with the flood. The audit found cookies 6 s later on every server: `watch` sent each about 80 probes a second, most
  of which complete no handshake. The process had used the same rule, but the audit's check ran with it dead. Probes no longer count.
- That staying below half is enough. Linux also discards a handshake whose repeated SYN-ACK the qdisc drops. With 12 listeners and a
  `pfifo_fast` of 1,000 packets, 381 and 449 of 58,000 were reset, and with 32,767 none.
- That longer-lived forged handshakes are harmless. A player on such a tuple got only a rate-limited ACK: 1.5% repeated their SYN in
  `difficult-handshakes` (stock Linux: 7.6%). During a hold, a SYN with another sequence number now gets a cookie, as it does from a filter.

## Left

Each further pulse within 63 s adds 128 half-open connections, so the second passes half of a backlog of 1,024, and the third or fourth that
of 4,096. Linux then prunes the excess. This follows from the limits, and was not measured.
