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
