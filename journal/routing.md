# Routes that never end a session

## Problem

The first routing files withdrew a server after 15 s without `/ready`. A dead daemon, one closed port or one sysctl therefore
reset its sessions: 301 of 400 in one trial. A filter could be removed only over ssh to the filter, an insertion with BIRD down
stayed pending, a loss of carrier on the router lost the route or half of the fleet, and `ip nexthop` failed at 123 servers.
Only the chosen designs were built; the others were rejected by reasoning.

## A server's route

| Question | Chosen | Rejected |
|---|---|---|
| What the route follows | Any listener on a service's port, or any session on a service's address, read with `ss` | `/ready` with a floor on the group's size, which still resets sessions for a fault that they would survive |
| Where the ports come from | `server.toml` and the daemon's `/status`, whichever is there. With neither, the route stays as it is. | A list in the script, which the released invocation would lack. Any wildcard listener, since sshd has one. |
| How to drain | An nftables rule refuses SYNs, and the route goes after the last session | Moving only new flows, which needs a second hop between servers. Lowering the weight moves only idle buckets, and under load there are none. |
| A server whose BIRD is down | Stays for up to 120 s while it answers ARP or NDP | BGP's graceful restart, which a clean stop of BIRD and a BFD failure both bypass |

The probe delays the removal of a dead host from 3 s to about 7 s. A draining server refuses its share of the new connections.

## Removing a filter on the router

| Option | Why not |
|---|---|
| `birdc disable` of the dynamic session | Lost at a restart of BIRD, and the session has no stable name. |
| An nftables rule against the filter's BGP and BFD | An insertion would wait 1 to 5 s for the session. |
| A blackhole route to the filter's next hop, with recursive resolution | Needs its IPv6 address, which is unknown while the filter is down. |
| **One included file for each block, and `birdc configure`** | Chosen. It survives reboots and needs no lock. |

I expected a reconfiguration to restart the dynamic BGP sessions. In BIRD 2.0.12 it does not, and a block or its release takes about
130 ms. A glob that matches nothing is accepted, but a missing directory is not, so the files lie beside the configuration. The
operator and `watch` have separate files, so no order of their commands lets `watch` undo a `remove`.

## Restoring a group

Linux deletes a group when its interface loses the carrier. Creating it again with equal weights gives the old layout only if no
server ever left or joined; otherwise most sessions move. No netlink request sets a bucket. But Linux fills a new group with one run of
buckets per member, last member first, so the script creates one nexthop for each run of the saved layout, with the run's length as
its weight. The tests compare all 8,192 buckets after a flap, with 3 servers after a death and with 500 after 100 have left.

- A bucket that has had no packet since it was filled counts as idle, so nothing joins a restored group for 120 s.
- A group that is created under load never evens out, so a new one waits until no server has joined for 6 s.
- Across a reboot the flow hash has a new seed, unless `fib_multipath_hash_seed` is set. That case was not run.
- With 600 servers BIRD needs more than 1,024 descriptors, and the neighbour tables more than their default limits. The test uses
  scripted BGP speakers and permanent neighbours, so 600 BFD sessions and those limits were not exercised.

## 600 servers after rolling maintenance

After 522 of 600 servers had left and returned, `ip nexthop show` failed with "Buffer too small for object", so no dead server was
removed any more. Linux dumps nexthops by id, and sizes each datagram by the socket's largest read so far. The first two hold 3.7 KB,
or a group of 460 members. The dump had worked only because the members had lower ids than their group.

| Option | Result |
|---|---|
| One small nexthop with the lowest id | My first idea. The failure came with about 78 members still before the group, so one cannot be enough. |
| Groups at high ids, and members at the lowest free ones | Kept: it repairs `ip nexthop show` for people, but not a router that is upgraded with its groups in place. |
| The script dumps over netlink, after one read with a 32 KB buffer | Kept. It works for any order of ids. |

`ip nexthop flush` dumps the groups first, so it fails for any group of that size, whatever created it.

I had expected a restored group to need a few times as many members as servers. With all buckets idle, one pass over 600 servers left 3,992
runs in 4,096 buckets, and a dump cannot hold more than about 4,040 members. A restoration therefore merges runs beyond 4,000, which moves
at most 96 buckets. Seen and left: when one of 600 leaves, Linux also moved 82 idle buckets of others, as their shares round to 6 or 7.

## A rollout on a live fleet

The manual had the operator start `service-route watch` on each server while the router's script was running. Six seconds after the first,
that server had every bucket, and under load the others never got one. The script now keeps a route that it did not create until all of
that route's gateways have announced, so the order of the steps no longer matters. The same happened when a whole fleet returned from an
outage; removals now pause for 20 s after a time without any route.

The hash and the group each move flows. The manual now changes them in one command, 0.3 to 0.6 s apart in the audit.

## Resets after a loss of carrier

The test of a carrier flap once reset two slow handshakes, although the router had restored every bucket. Linux discards a half-open connection
if the device reports that its repeated SYN-ACK was dropped. A veth without a qdisc does so from its peer's shutdown until Linux notices
the lost carrier, up to 1 s later. Without syntick, 5 of 8 flaps lost 583 to 743 of 1,500 handshakes; with a qdisc, as a real card has, none
of 8 lost any. The lab had given its servers a qdisc only when it also assigned CPUs, and now always does. The test is unchanged.
