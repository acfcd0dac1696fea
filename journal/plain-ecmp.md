# A router with only BGP, BFD and plain ECMP

## Problem

[The routing scripts](routing.md) kept every flow on its server: 1,585 lines of Python, for a Linux router with BIRD only. They had 14 open bugs. In an
operator's trial of 0.3.0 the documented rollout disconnected every player, a rolling reboot of six servers refused 11.9% of the connections, an added server got
none, and `--rebalance` reset 168 of 600 sessions. [Session forwarding](session-directory.md) makes a moved flow harmless, so the scripts had no job left but
one: taking a filter out of the path.

## Where a filter's state lives

| Option | Result |
|---|---|
| On the filter alone, with no access to the router | Kept as the way for any router: two commands. Not the example, because nothing could then eject a filter whose management link is cut or flooded, and "in the path" would be the filter's own claim. |
| The speaker's own commands in the inventory (`birdc disable`, `neighbor shutdown`) | One flag, and the operator and `watch` need one each. BIRD forgets it at each reconfiguration, and an insertion waits for a new BGP session. The status would be a parser in TOML. |
| A filter that always announces, and an allow list on the router | Needs no command on the filter, but a removal then needs the router, and a rebooted filter returns unchecked. |
| **Blocks on the router, as before, by `syntick router`** | Chosen. The states and the block files are 0.3.0's, so `watch` did not change. |

Only the last was built. The filter's record of a withdrawal moved from `/run` to a file beside its configuration, so it now outlasts a reboot.

## Diverting with FRR

FRR installs one BGP route for each prefix, so the filters' and the servers' routes to the service cannot both exist.

| Option | Result |
|---|---|
| Policy routing to a fixed nexthop group, as the trial did | No BFD: a dead filter stayed in the path. |
| A VRF for the filters' link | What hardware does. Not built, because it moves the operator's interfaces. |
| **The filters announce an address of their own, and a static route in table 100 resolves through it** | Chosen, and the reason for `announce_address`. BFD and the blocks work on that address. No other route may cover it. |

A block is an import route map with `soft-reconfiguration inbound`, so it needs no reply from the filter. FRR 8.4 cannot announce a kernel table, so `node-frr.conf` is
tested with Debian 13's FRR 10.3, in a guest. My first version failed there three times: BGP waited for BFD, which a router with dynamic neighbours starts only for
a BGP session; zebra ignored a route whose prefix is also connected; and with `noprefixroute` it took an IPv6 blackhole, whose device is `lo`, for connected and never
withdrew it. So BFD is a peer of its own, and the service addresses are on a dummy interface.

## What the switch uncovered

Each of these failed a test of the old design's promises.

| Finding | Fix |
|---|---|
| **Polarization.** One hash selects the filter and the server, so each of F filters reaches 1/F of the servers. The old buckets had hidden that. With two of each, `watch` never saw "most servers" refuse one filter's cookies. | It also counts over all filters. My first version did so always, and ejected before the servers' own verdicts could keep the filters out, so the simulation restored and ejected them again. It now needs polarization and those verdicts. |
| **The last server.** The old group kept its last members. With plain ECMP, servers that all drain, or all lose their listener, left no route, and every session stalled. | A checkpoint says whether its server stays in the path. Without such a peer, a server keeps or retakes its route while it has sessions. "Accepts handoffs" could not serve, because a host with a published port never does. |
| A port that a reload added had no claims until the next listing, up to 10 s later. A drain 2 s after it reset 3 sessions. | A reload starts a listing. |
| After the router's BIRD replaces a BFD session, the node's old one rejects the new discriminator, expires 3 s later, and ends the new BGP session. An upgrade that switched routes in between lost traffic for 1.3 s, and 8 clients that waited for a greeting hung. | The upgrade waits for BFD. |
| If that replacement hits the BFD handshake, the filter's timeout is the router's idle interval of 1 s times 255. For that long the router had no BFD for it (1 of 15 restarts). | An idle interval of 10 ms. The cause is inferred from the logs. |
| Restarting all servers without `peer` within 2 s hung 2 such clients: their server's process was down while its arbiter had stopped answering. | One server at a time. |
| `filter-route` refused Linux's hash policy 1, and I expected the flow proof to cover that. A probe from the router itself carries no packet hash, so it passed. | The proof refuses on such a router. |
| With `gateway recursive`, which a tentative address on the router needs, BIRD prefers a link-local next hop. | The node's export filter sets the global one alone. |

The script that restarted BGP sessions for tentative addresses, the one that deleted stale neighbours and the broadcast of "packet too big" became a fixed next hop,
`ndisc_notify`, and forwarding with `tcp_mtu_probing` behind it.

## Results

The examples are 399 lines, `install-keyring` included. `tests/linux/test_live_fleet.py` runs three servers, then six, behind BIRD 2.0.12 and FRR 8.4 on veths, with 40
new sessions a second and 60 to 240 open ones. Linux's hash policy 1 stands in for a hash of the ingress port: it uses the client socket's random hash for a direct packet and the
5-tuple's for one from the filter. No session ended and no client failed in the rollout, `insert`, `remove`, a drain and reboot of every server, or the doubling.
A fourth server had clients of both families 1.3 to 2.3 s after its keyring arrived (median 1.7 s, four runs with each router, on four busy cores). That includes the
poll of the keyring, once a second, and the peers' feeds. With a first keyring file polled every 100 ms, and an announcement at once instead of at the next 500 ms, a rebooted
server took 0.39 to 0.91 s (four runs with each router, on three busy cores). The two changes were not timed apart. Those runs first waited for the server's BGP session;
without that wait it was 0.45 to 2.0 s behind BIRD and 1.5 to 13 s behind FRR, presumably the speakers' time to reconnect.

| The audit, under 2,500 SYN/s | With the scripts | Now |
|---|---|---|
| Rollout | Most sessions reset, by a documented exception | 0 of 26 sessions, and 1,320 of 1,320 attempts served |
| Two drains and reboots of one server | A third of the attempts refused during each drain, and a rebalance after it | 3,550 of 3,550 served, and equal shares at once |

## What it costs

- A fleet without `peer` needs a router that keeps flows, and the example no longer is one.
- A host that boots while the router still has its route resets what reaches it before its daemon. The scripts dropped those packets with a boot unit, and [a guard](reset-guard.md) later replaced it.
- BIRD merges at most 255 paths, where a group held 600 servers.
- A restart of the router's BIRD stalls the service for the 1 to 4 s until its sessions are back. The groups outlasted it.
- A session on a port that is not a service is not forwarded, so a change of servers may reset it.
- `router.nft` suppresses "unreachable" for all TCP, because nftables compares a quoted address only as a number.
