# The server on hosts that do more than listen

The server was read against Linux 6.12's source, and each suspicion was tried in namespaces beside stock Linux.

| Host | Fault | Cause and choice |
|---|---|---|
| `ufw limit` (6 new packets in 30 s) | The third client was reset; stock Linux refuses the sixth. | Conntrack keeps the state NEW until it sees a reply, so the completion and each first segment counted. The confirming copy now sets `IPS_SEEN_REPLY`. |
| A ban list that grows 20 times a second, 3,000 rules | Not ready in 29 of 100 polls. Six restarts behind a filter reset 45 of 743 clients. | Any change interrupts a dump, and a first check that failed attached the program with every service on stock Linux. Retrying cannot succeed while changes come faster than a dump, so interrupted dumps are now used, and repeated only if they alter a finding. Nothing is attached before a check has succeeded. |
| 20,000 rules, 32 services | A new SYN rule was noticed after 32 s. | Each check was followed by a sleep of nine times its duration. A token bucket keeps that average and allows a burst. One check took 3.7 s against a watchdog of 5 s, so it now reports progress. |
| A table by destination, or a source rule for a second address | The SYN-ACK left by the wrong interface, and the client timed out. | One table was copied. Evaluating the rules here would repeat `throw`, `suppress_prefixlength` and inverted rules, so Linux is asked instead, for one address of each prefix that any route or rule names. The source in the map's key would lengthen every SYN's lookup; where two addresses disagree, Linux answers. |
| A service address that the host forwards, and a wildcard listener | Ready, and every forwarded connection hung. | The socket lookup does not ask whether an address is local. |
| Masquerading onto a service's port | The outgoing connection timed out. | Its SYN-ACK had no socket, and was dropped. |
| `goto` before an `accept` | A later SYN rule was missed, and a cookie bypassed it. | `goto` was followed like `jump`. |
| Frames for a bridge port's MAC address | First data was retransmitted, and the server turned not ready. | A redirect marks the copies as another host's. |
| The server on a bridge's port, or before an `ifb` shaper | Ready, and every cookie's client was reset. | Inferred: the completion loses its assigned listener on the way through the second device. Both are now checked. |
| A VRF, on Linux 6.12 | Ready, although all 41 packets found no listener. | Routing the replies in the VRF was written first, and removed when the lookup proved to be the fault. It is now reported. |
| A listener with an MD5 key, or bound to another device | Ready, and a filter's cookies were reset. | The program declined them, but the readiness check did not. |
| A `u32` match on the SYN flag | A cookie bypassed the ban. | It was "maybe" for both packets. `u32` and `bpf` now count as tests of the flags. Lengths do not, because most such rules drop large packets, and `--length 60` is still bypassed. |

RPS over 8 CPUs with two `SO_REUSEPORT` listeners needed no retransmission in 4,000 connections, with and without a filter and a firewall.

**Wrong guess:** that listing the sockets makes an idle server expensive. It used 0.7% of a core, and 1.7% with 9,000 idle sessions.

Three false results came from idle servers. Five connections from a client that the firewall bans looked like a host that opens
nothing; under a ruleset that selects clients it now takes 100 in a row. Counting distinct addresses instead would have missed a
real fault on a host with one test client. One connection from a local container looked like a bypass until the next packet arrived;
that finding now expires. And with the process dead, a forgotten session that sent only keepalives was never reset, because bare ACKs
did not count as transmissions.
