# Published ports behind a filter

The server in a container rebuilds a completion's SYN only for the container's own netfilter. The host picked the connection up from its ACK,
so its SYN rules never applied, and an earlier connection's conntrack entry was never replaced. The four `bug-container-*.md` files have this cause.

## Options

| Option | Result |
|---|---|
| The drain's rule also resets a forwarded segment that conntrack sees as new. | Rejected on paper. A session whose entry was flushed looks the same and would be ended, and a reused port is not new. |
| `service-route` reads the container's sockets. | Rejected on paper. It must find the namespace, and fixes only the count. |
| The container's server sends the SYN to the host. | Rejected on paper. It has a forged source and the wrong interface, and the host resets some completions before the container sees them. |
| A server on the host shows netfilter the handshake, and forwards the completion. | Chosen: src/server/bpf/forwarding.hpp. |

## How it works

The self-test already found a forwarded service, and left it to Linux. It now selects `Policy::kForward`, with no new option.

- The verdict needs no observer: conntrack keeps the SYN's entry only if every rule has accepted it.
- The SYN carries a `tc_index`, by which the host's egress program or the container's ingress program drops it.
- The host has no socket that would identify an established session. A segment that fits its entry's sequence numbers passes, and so does a
  completion that was forwarded before, so that a replay cannot replace the entry of a later session.
- If the old entry may belong to a live connection, the completion is picked up after its SYN was accepted. That entry checks no sequence numbers, so both
  connections reach the container's server, which finds out which is alive.
- A probe's completion is forwarded without a SYN. A first version also removed its entry, which was needless: the prober's RST does.
- The conntrack zone comes from the self-test's SYN. A first version searched for it only after a rebuilt SYN, so the first handshake in a zone
  could be shown to the rules twice.

## Cost

The host runs one more process, which is never ready. Each forwarded segment costs a conntrack lookup instead of a socket lookup, and a cookie check
if it does not fit its entry. Other services pay for one comparison of the policy and one of `tc_index`. None of this was measured.

## What the container's server checks in 0.4.0

The container's server is ready only while the host's process runs, has that service, and is not [refused](../docs/firewalls.md#supported-hosts). It also resets a cookie
whose SYN the host's rules have not seen. The host is the network namespace at the other end of the container's veth or netkit device, if that has NAT.
The container's server cannot check NAT on another machine, whose rules then see no SYN that a filter has answered.

If NAT forwards only some sources, the first such client with a cookie reveals that, and is reset unless the container has a server.
If NAT redirects that port for the others, the host's server then issues no cookie for it, and is unready until
[the rules change](supported-host.md#how-the-server-finds-a-refused-setup-in-040). Give the forwarded clients a port of their own.
