# Floods to the other ports of a service's address

## Problem

A filter passed all TCP that is for no service, so a flood to a closed port reached the servers in full. The filter sees one direction, and does not know which ports listen. It may
be inserted only after the flood has begun, so it cannot learn the real flows first. SSH on that address, and the replies to the servers' outgoing connections, must keep working.

## Options

Calculated for 10 M packets/s against a limit of 100,000: the share of a real flow's packets that pass.

| Option | One closed port | Sprayed over all ports |
|---|---|---|
| One token bucket | 1% | 1% |
| A bucket for each port | 100% | 100%, but so does the flood: it has only 150 packets/s for each port |
| Fair shares by port | 100% | About 1% |
| Drop all but a list of open ports | 100% | 100%, but outgoing connections need the ephemeral range, which passes 43% of the flood |
| Drop each flow's first packet | All but the first; 1% if the flood repeats its tuples, as reflectors do | The same |
| **Fair shares by port, within four classes: new or seen flow, with or without SYN** | 100% | All but the first. If the flood repeats its tuples, 1% of its own class |

`unlimited_ports` covers that last case for listeners. Nothing here covers it for outgoing connections: a forged flow that repeats is indistinguishable from one direction.

Fair shares need no controller. A port's packet count in the last 134 ms sets how deep into debt it may run its class's bucket, which serves the quietest ports first.

## The table of flows

A Bloom filter fails here. Its false positives join the class of seen flows, spread evenly over the ports, and so outrank a busy real flow. They must stay far below a quarter of the limit, which needs
20 bits for each flow. Overwriting 16-bit fingerprints keeps them at 3 in 100,000 at any rate, and loses entries instead: of 59 M, by calculation 84% last for 1 s at 10 M packets/s, and 18% at 100 M.
Each eighth entry is written only by flows that pass, so an idle session's entry outlasts the flood.

## Cost

Lanes used to leave these packets to the general parser. They now decide them.

**Wrong guess:** that the cache miss in 128 MiB would dominate. In a DPDK worker's profile, the miss and its prefetch were about an eighth of the limiter's 35 ns, and the second lookup of the service
and the priority's arithmetic about a quarter. Both are gone. [Blocked sources](blocked-sources.md#results) has the rates.
