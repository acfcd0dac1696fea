# `insert` proves that no flow moves before it diverts a player

Behind a router that hashes the ingress port, a packet that a filter returns goes to another server than the same packet from the uplink. In an
operator's trial with FRR and 8 servers, `insert` reset 684 and 703 of 800 sessions and printed "Verified", because new handshakes worked. Several
switches hash that port by default. The example's check read a Linux sysctl, which a switch does not have.

| Option | Result |
|---|---|
| Insert, compare, and undo | Argued. A moved session is reset by its next packet, and the undoing moves the new ones. |
| A router rule that always diverts one source or port range | Argued. It needs a route for each filter that exists while the filter is blocked, and every existing router lacks it. |
| Send a probe to the filter as next hop | Argued. It uses the real XDP path, but only a command on the router can. |
| Address the probe to the filter, whose program rewrites it | Argued. It changes the packet path, and cannot name one of several service addresses. |
| **The filter's process relays the probe's SYN** | Chosen. The router needs no rule, and it sees what a forwarded packet would show it: the filter's port, VLAN and MAC address. |

Ordinary probes show each tuple's present server. `insert` passes the SYNs of 32 of them to `/relay` of each new filter, for each address family, and
reads from the servers' records where they arrived. Three moved flows refuse the insertion; fewer may be a change of the router's servers.
24 unmoved ones prove it, which a hash that moves half of the flows passes once in 16 million times. If a server is excluded or does not report, a flow that
arrives nowhere may have moved there, so 30 must arrive. Lost SYNs are repeated every 100 ms, for servers under a flood.

`/relay` takes only SYNs for a service that carry a probe's MAC, each once. Whoever has one could send it to the service directly.

In the same trial, `insert` and `--dry-run` now refuse (29 and 30 of 32 flows moved) and no session is lost. With a 5-tuple hash the whole command
took 1.7 s. Those are single runs on a busy machine.

## When nothing can be proved

Behind a NAT the command does not know the tuple that the router sees, since a record holds only a hash of it. With `probes = false`, or a filter of 0.3.0, there is
no evidence either. Going ahead with a warning would keep the bug for exactly those fleets, so `insert` refuses, and `stable_flow_hash = true` lets the operator
vouch for the router. The cost is an upgrade step, and a refusal during a flood for someone who skips it.

The proof is skipped for one server, for a tunnel filter, and if each server has a current feed from every other. My first version asked only whether `peer`
was set, which a blocked feed port would have satisfied.

A filter that is inserted by hand skips the proof, so `status` compares 64 [controls](control-probes.md) with their probes' servers, and fails if they differ.

## What it does not show

A hash of a field that the probes lack, such as an IPv6 flow label that a filter changed (ours does not), or one that tells two uplinks apart.
