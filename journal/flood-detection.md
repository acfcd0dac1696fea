# Naming floods on the node

No flood wrote a log line, only SYN floods were visible at all, and the alert needed a minute of rate and then 30 s more, so it
fired after a pulse had ended. The thresholds must need no tuning, yet 300,000 real SYN/s are no flood and 20,000 forged ones are.

| Option | Result |
|---|---|
| A fixed rate | Rejected: no rate separates those two cases. |
| A multiple of a learned baseline | Rejected: a reconnect storm is ten times the baseline, and a node that starts during a flood learns it. |
| Packets minus completed handshakes, in one window | Rejected: at a storm's onset the SYNs lead their completions by a round trip. |
| The same, with the packets' window 0.5 s older and shorter (chosen) | Silent for modelled storms of 0.1 to 13 s at round trips up to 450 ms. Names a flood in at most 1.75 s. |

Three of four 250 ms intervals must exceed the threshold, so the burst of a few thousand forgotten sessions is not an ACK flood.
The price of the slack is that a SYN flood under half of the real connection rate goes unnamed; it is harmless too.

A lab run with 12 simulated servers, 200,000 sessions, 30,000 connections/s, a storm of 300,000/s, an insertion and a removal wrote no
flood line, nor did one with 30 servers and 4 M sessions at 400,000 requests/s. In a run that overloaded the machine until handshakes took 9 s, the servers did name SYN and ACK floods: to a node, SYNs
that do not complete for seconds are one. The threshold is per node, so 100,000 ACK/s over 60 servers goes unnamed.

A filter cannot name an ACK flood. Counting flows that it sees for the first time would work in a steady state, but at insertion
4 M sessions are all new. The servers know their sockets and receive every such segment, so they name it.

The alert reads a peak that the node holds for 5 minutes, so it does not depend on a scrape falling inside the pulse. Traffic that
passes a filter is seen again by a server; the rules take the larger role's sum instead of adding the two.
