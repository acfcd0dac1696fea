# Testing the server against stock Linux

**Problem.** The release passed all its own tests and was still worse than no server at all. Those tests scripted the packets that
the design expected, and had no control.

**Decision.** `tests/linux/kernel` puts real Linux clients a hop away and runs the same assertions in four modes: stock, no flood,
cookies always, and behind a real filter. The tests were written before the new server, from its promises. The control cases passed on stock
Linux. Of 148 cases without a flood or behind a filter, the release failed 114, a few of them only for lack of a new flag.

## What they found in the new server

| Test | Fault |
|---|---|
| An application that resets at once | The reset came before the confirming copy, so the completion was not recorded and was accepted again. |
| Two issuers, 260 orders and losses | One reset in about 11,000 cases. With a completion on each of two CPUs, the later swap RST ended the new connection. |
| A key that is seconds away | 3 of 30 runs reset a client whose data had overtaken its bare ACK. |

The second became repeatable when an nftables chain of 300,000 counters held each RST for milliseconds between tc and TCP.

| Fix for it | Result |
|---|---|
| Bind the RST to the old socket with `bpf_sk_assign` | Still reset. My reading is that TCP repeats its lookup when the request socket is already gone. |
| Put the RST at the end of the handshake's window, where a connection ignores it | Linux 7.3 wants an exact RST for a request socket too, and sent a challenge ACK. |
| Let one CPU claim the swap | Passes; chosen. |

With the second attempt the matrix still passed, in 120 s instead of 12: the clients outlasted Linux's request sockets. It now
bounds its own duration.

## False alarms

- IPv6 failed for a whole test, on stock Linux too, behind a firewall that dropped neighbour discovery. The likely cause was a late
  carrier event that flushed the static neighbours. It has not recurred since both devices are read first and ICMPv6 is allowed.
- A filter passes SYNs while a busy machine delays its heartbeat, so a test behind it cannot require a cookie for every client.
- On Linux 6.12 a veth's `XDP_TX` wakes only a peer that has an XDP program.
- Once, behind a filter, 2,671 of 5,000 forgotten sessions were reset in 3 s, where all usually are in 1 s. The test could close a
  socket before its last ACK arrived, and one such ACK followed by data makes all sessions wait 5 s for a key. A real reboot can
  do the same.

## The benchmark

The connection rate counts only if the server's cores are the limit, so their busy share is printed (0.98). With a new server for
each measurement the release's ratio ranged from 0.75 to 1.27 on an idle machine. With one server for all rounds and a discarded
first measurement it was 0.73 to 0.84. The clients poll without sleeping, because their usual 1 ms batches exceed the latency.
