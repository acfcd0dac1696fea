# Health is a real handshake

`insert`, `status` and `watch` judged a filter by counters and baselines ([watch.md](watch.md)). A standby filter whose SYN-ACKs the
router dropped was "Verified", and 14,218 of 14,250 connections then failed under a flood. A filter that lost what it forwarded stayed
in the path in 11 of 23 runs, and stalled applications got sound filters ejected. No counter can show what a standby filter *would* do.

## Marking a probe

| Option | Result |
|---|---|
| A kernel socket, recognized by its source address | Argued: needs no privilege, but anyone can forge the address, and so either evade shedding or use up the probes' allowance. Fails behind a NAT. |
| A kernel socket, with a MAC in the port and the MSS | Argued: about 8 bits beyond the port. |
| `TCP_REPAIR`, to choose the sequence number | Argued: needs `CAP_NET_ADMIN`, and cannot tell an open connection from a silent one without sending data. |
| A raw socket, with a MAC in the sequence number and a stamp in TSval | Chosen. Needs `CAP_NET_RAW`. The MAC covers no address, so NAT works, and the simulation runs the same client. |

Other packets pay one comparison of the TCP window with a constant. The probe key is stored in the node's log, so it needs no
lease and works while the process is paused. Nodes report records by index in `/status`, so any number of commands can read them.

A path probe ends at the server's program. Only about one probe per server every 2 s reaches the application, on a flow that an
earlier probe showed to lead there. A keepalive proves that the connection exists, without any data.

## Probes from the router itself

The first plan was a raw socket with `accept_local`, without which the router drops its own packets when a filter returns them. But a
SYN-ACK for the router's own address crosses the input chain, and not the forward chain: the very fault that started this work would
have been "Verified" again. So on the router, probes come from behind a TUN device. If the router diverts by ingress interface, and
the filters receive players' SYNs but no probes, the command hands its probes to the filters as next hops.

## Judging

[Control probes](control-probes.md) have since replaced these rules and the first limits below. Commit 501e901 has their code.

- **Repeat a lost flow five times.** A fault follows the flow, and overload does not. Ejection needs 14 flows that failed every time,
  plus 2 for each that failed only sometimes, or 8 under a flood. Servers that lose 80% of all packets then eject nothing.
- **Servers explain losses first.** A server that has received no probe while the losses went on may be their end, unless another
  filter loses significantly less.
- **One repeat is answered by the server.** If that reply is lost too, the path back to the operator is at fault.
- **Controls decide about cookies.** Filters are ejected for refused cookies only if most servers refuse, and probes without cookies
  succeed at the same time. A stalled application fails both.
- **An ejection is an experiment.** The loss without filters becomes a baseline, so one that did not help is not repeated.

## Wrong guesses, in the order in which tests found them

- "A server that receives probes now did not cause the earlier losses." When three of four servers came back, or the operator's route
  did, every filter was ejected. A server now counts as reached only if losses went on afterwards, and each address is judged apart.
- "A random nonce is enough." A node evicts the lowest stamp, and stamps within a second had no order. With that fixed, and a lost
  connection probe repeated after 0.5 s instead of 2 s, `status` on 600 simulated servers went from 18,764 probes and two uncovered
  servers at 5 s to 7,045 probes and 2.5 s. The two changes were not measured apart.
- "A node must have reported since the start of the window." For the first 9 s of `watch` none had, so a tenth took 9.3 s to find.
- "A replayed probe can be treated as any packet." A standby filter passes it, and the server's reply hides the lost SYN-ACK. The
  filter now drops it.
- "Recording each packet once defeats an imitator." Whoever saw the SYN could forge the completion, which came first and took the real
  one's record. Of the first 983 fault runs, 15 failed: sound filters were ejected, and faults were found late or never. Every failure
  that was examined had the imitator. The completion's TSval now has a keyed offset.
- "An older filter's losses look random." One that sheds every SYN loses flows persistently, and was ejected in 15 of 20 seeds.
- "Search at full rate while any server is unseen." A little random loss kept `watch` at 2.4 probes per second and server; it is 0.6 now.
- "The example router ejects one filter." BIRD's `merge paths` exports nothing if the filter rejects the best route, so ejecting the
  filter with the lowest address took all of them out. No test had had two filters.
- "An unready filter harms players." In the first real runs, other jobs held the kernel's lock on network devices for 5 s. Two sound
  filters reported their link monitor as stalled, and were ejected. Waiting for that lock no longer counts as a stall.
- "Four recent losses show that a fault goes on." At a higher probe rate, background loss supplied them just after an outage had ended,
  in 1 of 15 seeds. They must now be persistent, or significantly more than 3%. In another seed, a probe that started during the
  outage arrived after it, with its third keepalive.
- "The prober cannot lose its own probes." With 600 server processes at a load average of 55 to 105, `status` reported 7 to 23% lost. The
  lab's TUN queue of 500 packets dropped some. Also, each probe compiled a socket filter, and its timeout started before it had left.
- "If no probe and no player arrives, the filters are at fault." With no players, a router that began to drop the operator's probes got
  both healthy filters ejected. The simulation tested that fault only with players, and the real test usually dropped probes before the
  first arrived. Several filters that reply are now blamed only if other SYNs stopped too, and traffic at any filter clears them all.

## Limits

- With no other traffic, the loss of the operator's route looks like a dead link. A sole filter is then ejected. Several are not, so a
  dead link to all of them that is older than the players' traffic is reported without an owner. Sparing the sole filter would
  keep the whole service down behind a dead link, since that link also hides the players. The ejection breaks nothing, lasts 10 s and is
  not repeated, in each of 40 simulated runs, so it stays.
- A loss of a tenth on the way *to* one of several filters has no record anywhere. Telling it from the hash's variance would take about
  4,000 probes per filter, so it is reported without an owner.
- Behind a NAT, an imitator who sees the probes makes their records ambiguous. It causes no ejection, but a failure loses its owner.
  One whose copy overtakes the probe is on the path, and could as well drop it. Both are argued, not tested.
- With a sole filter, an idle or silent server explains 1.5 times its share of losses, and so masks a smaller fault.
- Probes triple the time of the whole-fleet simulation, from 10 s to about 30 s a seed.

## Results

Seconds from the fault, or from the start of `watch` if that came later, to the ejection: the median, then the range. No run missed its
fault or ejected another filter. The real runs had two labs on 3 cores of a shared AMD EPYC machine with a load average of 40 to 70.

| The filter loses | 1,000 simulated runs | 100 real runs, to the log event |
|---|---|---|
| its SYN-ACKs | 1.4 (1.0 to 1.8) | 2.3 (1.7 to 3.9) |
| all that it forwards | 1.4 (0.9 to 2.2) | 2.6 (1.6 to 4.4) |
| half of its flows | 1.6 (1.2 to 2.5) | 2.8 (2.0 to 3.6) |
| a tenth of its flows' SYN-ACKs | 3.3 (1.6 to 5.9) | 4.2 (3.2 to 7.2) |
| a tenth of its flows | 4.0 (2.0 to 5.6) | 4.6 (3.7 to 7.1) |

In the first three rows, `watch` named the filter within 2.1 s in every real run, but logged 13 of 60 ejections after more than 3 s: the
event follows two route commands and a poll. An earlier series, before the rate doubled after losses, took up to 10.9 s for a tenth.
Another stopped after 34 runs at a load average of 105, when BIRD did not answer the test's own set-up.

`status` on 600 server processes took 3.7, 3.9 and 3.9 s, with 15 probes and 1.7 connections per server.

A further 100 real runs were timed by the router's table, and again none was missed or wrong. By row, the medians were 1.7, 1.6, 1.9,
3.3 and 4.3 s, and the maxima 2.3, 2.1, 3.7, 5.0 and 5.5 s. One run, with half of the flows lost, exceeded its bound.

## The fault runs, repeated

All 1,000 simulated and 100 real runs ejected only the faulty filter. The longest delays were 2.5 and 2.4 s, and for a tenth of the flows 5.9 and 5.5 s.

The real runs have at most 2,000 players a second, so I also tried 30,000 on a larger copy of that test bed. Without RPS, the bed itself lost over half of
the connections, and two of four runs failed. In the one that I examined, `watch` ejected two healthy filters beside the faulty one, since half of their probes
were lost too: **it cannot tell a filter's fault from an overloaded link of that filter.** With RPS and 12 servers, eight of eight runs were right, within
2.7 s, and 9.9 s for a tenth.

## The rules in 0.4.0

Nodes recognize a probe by a keyed mark, and answer it with a cookie even on standby or under overload.
Most probes end at the server's BPF program; `watch` normally sends 60 of those per second for each filter. About one probe per server every 2 s,
and two per filter each second, open a connection, which the application sees reset without data. `status` and `insert` open one for each
server and service.

Each service, and each of the `probe_ports` in a port range, has a verdict of its own. A range without any is not verified, and only its
first port gets probes, which open no connection.

A filter is blamed only if probes fail while their controls succeed:

| Failure | Control |
|---|---|
| A probe is lost | The same tuple with DSCP 3, which the [router](../docs/deployment.md#router-requirements) sends past the filters, to the same server |
| A server opens no connection for a cookie | The same path, with a SYN that the server answers itself |

If the router diverts the controls too, `status` warns. A sole filter that forwards only some flows is then not blamed, nor is
one that replies to `/status` but receives no probe. If the router hashes the ingress port, a control reaches another server, and a sole filter
is blamed for what it forwards only if it loses over 30%.

Probes need a player's route to the service, which may cross a NAT, and `CAP_NET_RAW`. On the router itself they also need
`CAP_NET_ADMIN`, because they come from 198.18.255.0/24 and 2001:db8:0:ff::/64 behind a temporary device, `syntick-probeN`. The
firewalls must allow their source as they do a player, and at least 10 connections/s from it. Where probes cannot take the players' path, each command says why.
