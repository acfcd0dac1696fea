# Which SYNs a server may answer

## Replies went where Linux's would not

The server asked Linux for one route per destination prefix, and `bpf_redirect_neigh` sent each SYN-ACK by that interface. With replies routed by
a connection mark or a port, a flood of 1,000 SYN/s left nobody able to connect, while stock Linux served everyone. Under policy IPsec the SYN-ACK left in clear.

| Option | Result |
|---|---|
| Leave every SYN to Linux on a host with any conditional rule | Safe, but one TPROXY or VPN rule would end the protection. Not built. |
| `bpf_fib_lookup` for each SYN | It needs forwarding to be enabled, and cannot know a mark that netfilter sets later. Not built. |
| Ask Linux once for each combination of the values that the rules tell apart | Chosen. A prefix gets cookies only if all answers agree. |

A rule on the service's own port or on the protocol therefore keeps its cookies, on the right route. More than 64 combinations, or a selector
that we do not know, leaves the family to Linux. Writing the test matrix showed a case without any rule: a listener with `SO_BINDTODEVICE`
takes a default route of a higher metric. Keepalives and RSTs [take every route](bugs/keepalive-takes-wrong-route.md).

## A leak in the kernel

Before Linux 6.12.54, the helper's own route lookup overwrites the metadata that an external tunnel attaches, and leaks about 250 bytes per SYN.
Naming the neighbour skips that lookup; a prototype had measured it at 1.19 times the SYN rate. Always naming it would have been a
regression, since only Linux's lookup follows a new gateway once the process is dead, and a multipoint tunnel reads its remote address from the route.
So the program names a neighbour that the process has seen resolved within a second, or when the packet carries metadata. No kernel version is tested.

## The trigger had no hysteresis

Cookies were issued only while the half-open queue was 7/8 full. Each expiry let one SYN through to Linux, which prunes a crowded queue within seconds.
On 60 lab servers, 266 of 3,248 completions that were delayed by 15 s were reset. The process now holds a service on cookies until 2 s after its SYNs last
exceeded its handshakes by 50 per second and by 10%. Without the process, the old behaviour returns.

Handshakes from a flood's first moment still share Linux's queue, as on a stock host. A trigger at half of the backlog would probably spare them,
but would give cookies to a reconnect storm that Linux handles by itself, so it was not tried. [flood-onset.md](flood-onset.md) has what replaced both.

## Options that a fleet declines

Linux refuses a cookie connection with an option that its sysctls disable. The keyring's `timestamps`, `ecn` and `window_scaling` mask the client's offer
in the one template that all issuers share. They are stored and hashed only when false, so older keyrings keep their fingerprints. Validation masks them too, because
the holder of a cookie can alter its option bits.
