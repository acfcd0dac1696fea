# The server's self-test

## Problem

Twice, hosts that no check foresaw reset every cookie client while they reported ready: any NAT chain, then packet sockets,
macvlans and TPROXY. Two heuristics were meant to catch such hosts, and both did harm.

- Counting failed opens needed five reset clients first. It also blamed the host for a banned client and for copies lost
  under overload, so `insert` refused when it was needed.
- Comparing active sockets with counted packets dumped every TCP socket each 1.5 s, which took 6 of the lab's 11 server cores.

## What to send

| Option | Result |
|---|---|
| A whole handshake on the service's port | Not built. `limit 1/hour burst 5` would serve fewer than five clients, and two SYNs a second starve `--limit 1/s`. |
| A whole handshake on a private port | Not built. Default-deny rules refuse it, limits without a port still count it, and it never meets DNAT or TPROXY. |
| The same on `lo` after a refusal | Not built. It skips the interface's packet sockets and tc programs, which are the point. |
| Only the completion, on the service's port, as an established flow | **Chosen.** No rule on SYNs or new connections counts it. |

That left the reconstructed SYN's path untested: a later tc program that cleared the packet hash failed every client while the server was ready.
A real SYN is still no option, so a keepalive of the established flow now takes that path, with the same hash, observer and verdict. The rules treat
it like the completion. If only the completion passes, the host has failed.

NAT rules see only a flow's first packet, and so do most TPROXY rules, so a
separate SYN passes PREROUTING and is dropped there. Limits in PREROUTING do count it, so it is sent only after a change of the
rules and every 30 s. iptables-legacy announces no change, so with its `nat` or `mangle` table the SYN is sent every 1.5 s.

An `sk_lookup` program gives the flow a private listener. That would hide a listener that clients cannot reach, as in a VRF, so the
steering program also looks up the application's.

## Telling a refusal from a failure

A control SYN that reaches a listener would use up limits. Instead, netfilter BPF programs before and after PREROUTING report
whether the ACK still has its request socket. They are attached only while something needs them. An ACK that enters netfilter
intact and vanishes was refused. One that the steering program never passed on was lost in a queue, and the last result stands.
A silent drop between the two must repeat 32 times in each of three rounds, because a policer drops silently too.

A program at OUTPUT drops the replies. A tcx egress program would miss other uplinks, and a blackhole route fails strict `rp_filter`.

## What the seeded test found

It draws 2 to 6 supported features and at most one obstacle, and applies some before the start and some after it. Every
feature was served or refused correctly alone, yet 7 of the first 12 seeds failed. `SYNTICK_SKIP_STATIC_CHECKS` leaves the self-test alone in charge.

| Combination | Fault | Fix |
|---|---|---|
| DNAT added on a host with conntrack | The SYN matched the completions' entry, so NAT never saw it. Ready, and every client failed. | Another source port |
| A bogon list before DNAT or a rewrite | The refusal hid the obstacle. | The SYN is repeated from a neighbour of the service's address. |
| TPROXY with REDIRECT and zones | Unready, but still accepting cookies, so Linux's own clients were dropped as unknown. | A lost handoff means stock Linux. |
| Zones with REDIRECT | NAT translated the ACK, which was taken for a stateless rewrite. | The SYN's translation is allowed. |
| Zones with a ban of the test's address | The steering program never learned the zone, and dropped redirected sessions. | The SYN reports its zone. |

Wrong guess: that the self-test could keep its zone to itself. The steering program then could not find the entry it had inserted.

## What cannot be served

A packet socket for IP makes `ip_rcv_core` clone the packet, and the clone has no socket. Only tc can assign a request socket, and it
runs earlier. TPROXY replaces the socket. IPVS schedules only SYNs, so an ACK would wrongly reach a local listener; it is the one
obstacle that needs a static check. A macvlan can be served: the program takes the frames for its MAC address.

## Connections that bypass the interface

No packet of our own shows by which device clients arrive. A second `sk_lookup` program records that, and writes only once per
service and check. The dump is gone, and established connections cost nothing.

## Restarts and cost

A restarted server at first issued nothing until its own test had passed, and Linux sent 8 to 2,946 of its own cookies during the
outage tests. It now keeps its predecessor's policies until then.

The static check refused every ingress shaper. On Linux 6.12 the self-test passed with one, and 20 of 20 cookie clients were served.
There, the ACK also kept its request socket through a tc balancer's redirect into a container, so that host was wrongly ready. The private
listener now refuses a packet that reaches it in another namespace.

An idle daemon with two services takes 0.7% of a core, all threads and checks included (one run of 10 s, on a busy machine).

## False failures under load

With NAT, losing a quarter of the conntrack segments made the server unready within 2 s, which resets a filter's clients. The last resort picked up the
flow in the client's direction, NAT detached the request socket, and Linux's reset counted at once. That entry is now a silent failure, which must
repeat. By the source, an attempt that outlasted its 10 ms could also delete the next one's entry, so the steering program drops it.

## The SYNs that it sends in 0.4.0

The test normally uses up no firewall limit, because it sends SYNs only as follows:

| The host has | A SYN passes | To reveal |
|---|---|---|
| A PREROUTING chain | PREROUTING | NAT, TPROXY and zones |
| SYNPROXY for any port | All rules | Whether it answers for the service |
| Rules that drop the test's ACK, or keep it from conntrack | All rules | Whether they accept it after its SYN, as with connection marks |

Each is repeated after a change of the rules, and every 30 s. iptables-legacy announces no change, so with its `raw`, `mangle` or `nat` table that is every 1.5 s.
Of a port range, the test covers the listening ports, the first 64, and those on which NAT has translated a client. On a host with NAT, one SYN for every port
also passes PREROUTING to find a published one: before the server is ready, after each change of the rules, and every 30 s with iptables-legacy. That scan gets 2 s
at the start, and then 25 ms of each test. If PREROUTING drops the SYNs, it covers only 6 ports a second.
