# A filter is blamed only if its probes fail while their controls succeed

[Probes](probes.md) showed *that* handshakes failed. *Whose* fault it was came from heuristics: which servers had received probes since, a
baseline from the last ejection, the players' counts for each address, and a search for a listening port. Eight known issues (C1, C4 to C10)
had one cause: two situations gave the same probe results. A dead link to a sole filter looked like a missing route, and an overloaded link
behind it like a broken filter.

## How a control bypasses the filters

| Option | Result |
|---|---|
| A reserved range of source ports | Argued. The control has another tuple, so it reaches another server, and the comparison stays statistical. A NAT may change the port. |
| A second source address | Argued. The same objection, and a machine needs two addresses. |
| TTL 255, without an interface match | Argued. Only for a machine next to the router, and a peer on the uplink can send it too. |
| Sent by a filter's host or by a server | Argued. The first is no bypass of a dead filter. The second needs a packet socket, and the router must accept a foreign source there. |
| **The same tuple with DSCP 3, on the operator's interface** | Chosen. No hash includes the DSCP, so the control reaches the probe's server. An ACL can match it. |

The rule matches the interface, since a flood can carry any DSCP. In FRR 8.4.4, a `pbr-map` entry with `match dscp 3` and `set vrf unchanged` or
`set vrf default` was not installed, in a map whose nexthop group was empty when it was created. An `ip rule` beside it worked, so the manual shows that.

## The verdict

A lost sample's flow is repeated four times through the filter and twice as a control, interleaved so that neither end of an outage favours
the controls. It counts against the filter if all four fail at the same step and both controls arrive. 14 such flows eject it, plus 8 for each flow
that failed only sometimes. Probes that no filter reported need 28, and go to the filters that received too few of that service.

Without the router's rule, the controls cross the filter too. They still show lost SYN-ACKs. Otherwise the filter's peers are its control, and a filter
through which nothing arrives is ejected, because that cannot harm anyone. `status` warns.

A port range declares `probe_ports`, each of which has its own verdict. A refusal cannot tell an unused port from a fault, and three fixes of the
search had each caused the next bug. An undeclared range gets path probes on its first port, and is reported as not verified.

## Wrong guesses

- "Every control should bypass the filter." For cookies it must not. With half of a filter's forwarding lost, a lost completion followed by
  a keepalive looked like a refused cookie, beside lossless controls, and healthy filters were ejected. That control crosses the filter and differs only in the cookie.
- "Count refused probes." Retries go to the servers that fail, so with two of four refusing, 34 of 41 probes were refused. Servers are counted now.
- "Retry on the tuple that failed." A lost RST leaves its connection open, so that tuple failed for good and a healthy server was named. The tuple is kept
  only while its controls succeed.
- "Overload loses packets at random." A real filter at ten times its capacity was ejected after 3 s: its ring had room only just after each poll, all
  flows repeated in step, and a veth counted no overflow. Repeats are now staggered. A filter that has a flood, sheds or is silent is not blamed
  for unreported probes while some arrive.
- "A control reaches the same server." Not if the router hashes the ingress port, which `peer` allows. Then a dead server failed the probe and not its control.
  Controls of arrived samples now measure that, and a sole filter is then blamed for its forwarding only above 30%.
- "All of a window's noise should weigh against a verdict." That delayed 2 of 100 simulated ejections to 3.0 and 3.2 s. Noise before the first persistent
  loss is ignored, and the sample rate doubles before the repeats have finished.
- "Verified needs enough samples through each filter." With 62 services and 4 filters, one seed missed an address that one filter lost. Each address must now cross each filter.
- "5 s from the start of `status` suffice for any verdict." A server that opens other connections is named only 3 s after its first failure. On a busy
  machine that failure came up to 1.7 s after the start in 14 traced runs, and 3 of 22 other runs missed a closed port. While failures have no verdict, the 5 s now count
  from the first reply to a probe.
- "This will delete 850 lines." The port search, the baselines and the rules for each address went, but the fallback for routers without the rule, the
  overload rules and the verdict for each service replaced much of them. `faulty_filters.cpp` went from 578 lines to about 345, and `probe_monitor.cpp` from 595 to about 440.
  All probe code went from 3,099 lines to 2,831. `src/fleet` as a whole grew from 7,205 to about 8,400, by flood reports, automatic insertion and the flow proof.

## Limits

- Without the rule, a sole filter that forwards only some flows is reported without an owner. Release 0.3.0 ejected it, and also a healthy one behind a bad link.
- A limit on the probes' source below about 8 connections/s, on a server without players, can still make `status` name that server. It blames no filter.

## Probes that count as players

Under the sanitizers on a busy machine, `insert` twice undid a healthy insertion with "the servers have stopped opening connections", in tests without a player. Its fallback takes four
completions without a connection for an outage. A node's counters and its probe log are not read at one instant, and each poll's difference is clamped at 0, so at 300 probes/s a delay of 13 ms
makes four false players. In ten traced checks without a player, 0 to 4 completions were miscounted, and the baseline was always 0.

My first fix raised both of the fallback's thresholds by the number of probe connections. A review showed that the baseline has no such probes, and that a small fleet's real outage would then stay inserted.
Now only the completions get an allowance, a tenth of the probe records (about 217 in those checks), as the flows already had. Four connections before the insertion and none after it still undo it.
