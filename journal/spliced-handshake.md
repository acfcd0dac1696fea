# The spliced handshake, and why it lost

The code is [spliced-handshake.patch](spliced-handshake.patch), which applies to commit 05db8d3. The figures are from that
prototype's trial on Linux 7.3, and were not repeated.

## Problem

`bpf_sk_assign_tcp_reqsk` opens a connection from the client's ACK, so the host never sees a handshake. In 0.2.0 that bypassed every
SYN rule, failed under any NAT chain or `ETH_P_IP` packet socket, and excluded kernels before 6.9, MPTCP listeners and published ports.

The alternative is what SYNPROXY does on a gateway. Turn a valid completion into a SYN, let Linux answer it, drop that SYN-ACK on
egress, and from then on translate sequence numbers and timestamps between the cookie's and Linux's. The host sees a real
handshake, so nothing on it can be surprised.

## What it gained

| | 0.2.0 | Splice |
|---|---|---|
| Firewall rulesets that behave as on stock Linux | 0 of 102 | 102 of 102 |
| Hosts with packet sockets | 6 of 11 | 11 of 11 |
| Cases that 0.2.0 passes | 41 of 41 | 39 of 41 |
| Debian 12's Linux 6.1, with MPTCP, IPVS and a bond | does not load | 13 of 13 |

A container's published port and TPROXY worked with no setting. On compatibility alone the splice wins, and the trial recommended it.

## What it cost

One core of a noisy machine; the median (range) of three alternated rounds.

| | Stock | 0.2.0 | Splice |
|---|---|---|---|
| µs per connection | 82 (81 to 84) | 80 (73 to 89) | 95 (86 to 96) |
| Thousand forged ACKs/s | 320 (317 to 327) | 644 (616 to 685) | 450 (396 to 491) |
| BPF's share of a transfer's profile | | 3.0% | 15.3%; 4.9% for a connection without a cookie |
| Lines of BPF | | 1,471 | 2,014 |

**Connections depend on the programs for life.** Every translated connection hung after a `detach`, after the removal of its service,
after an upgrade to a version without the same map, and when its requests moved to another device. Each has a conceivable repair
(keep translating until the last entry ends, freeze the map's layout for ever, attach to every device). None was built, and none makes
a rollback harmless. The product's promise is that no fault or command ends a session, so this alone decides.

**The first RTT sample is wrong.** Linux measures about 20 µs between its SYN-ACK and the replayed ACK, and BBR keeps that as the
path's minimum. The guess that a backdated timestamp echo would repair it was wrong: Linux 7.3 rejects one. Sending the SYN twice
suppresses the sample, but has its own price:

| | Stock | One SYN | Two SYNs |
|---|---|---|---|
| BBR, 6 MB over 60 ms | 0.7 s | 4.0 to 8.4 s | 0.7 s |
| BBR, 3 MB over 300 ms | 2.7 s | 12.5 to 13.6 s | 2.7 s |
| A lost first response | 0.30 s | 0.27 s | 1.08 s |
| Firewall rulesets | | 102 | 88: limits count twice, and SYNPROXY breaks |

**It did not end unforeseen hosts.** To serve published ports it must drop unknown ACKs that have no local listener. Without any
flood, that cut off every client of SYNPROXY and of IPVS without conntrack, while the server reported ready. With a stalled backlog of 8,
two or three of 50 clients also got 15 s of silence in 2 of 42 trials, for a reason that was never found.

## Decision

Keep the kernel's handoff, after which a connection is an ordinary socket. Show the firewall the SYN that it missed, which matched stock
Linux on the same rulesets, and test the handoff on the running host, so that a host where it fails stays stock Linux. The price is
Linux 6.9, no cookies for MPTCP listeners, and `public_address` for containers.

The splice would be the better design for a fleet that cannot leave older kernels and accepts that removing syntick ends sessions.
