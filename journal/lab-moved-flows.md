# Moving flows in `lab/run`

## Problem

The lab's router hashed each tuple to one server for the whole run. So no scenario could show what `peer` promises, and the forwarding tests had
no flood, no emulated client paths and no judge.

## Decisions

| Question | Options | Choice |
|---|---|---|
| What carries the feeds? | The lab's router and gateways, which would also work across machines; or a bridge between the hosts | The bridge. At 60 servers the checkpoints alone are 35,000 segments a second (calculated), and each would cross two gateways and the router. [Trunks](#several-machines) later joined the machines' bridges. |
| How does the router learn of a drain? | From the event; or from the daemon's `announce_table` | From the table, by netlink. A router that is told by the runner would pass a server that never withdraws. |
| How is a server cut off from its peers? | Take its port out of the bridge; or a rule on the bridge | The rule. Changing the port waits for the RTNL lock: on a busy machine one partition came 1.8 s late, and the run was invalid. |
| When is a drain late? | When the command returns; or when it starts | When it starts. The rest is the product's time, which the 2 s criterion judges. |
| What is the ingress port? | A flag on each packet; or whether a filter is in the path | The second. The flag would have to cross the workers' mailboxes, and differs only for packets that a removed filter still returns. |

The hosts have permanent neighbour entries, because all namespaces share one limit of 1,024 learned ones, and 33 servers need 1,056.

The judge computes each connection's server from the router's recorded groups and seeds. A test compares that with the servers' own counts.

## Several machines

| Question | Options | Choice |
|---|---|---|
| What joins the bridges? | VXLAN in the kernel; or a TAP device and the lab's tunnel | The tunnel. A guest's software network charges for each datagram, and VXLAN would send a bundle of claims as dozens. It also listens on every address. |
| Who floods a remote DPDK filter? | Its routers; or its own machine | Its own machine, because no network here carries the flood. |
| How does that machine learn the path? | From a router, by a new message; or from the scenario's events | The events. The flood then leaves a lost filter at once, and not after `failover_ms`. The players still follow the routers. |

## Results

`moved-flows.toml` at a scale of 0.03 (12 servers, 3,000 sessions, 15,000 SYN/s, veths and the UDP tunnel, a busy machine), one run: all 4,556 attempts
were answered after one SYN, no session broke, and 36,660 packets were forwarded. The control, a rehash between two simulated servers, breaks about
half of the sessions.

A wrong guess: the application's processes were sized for an equal share of the whole fleet. With half of it drained they ran out of descriptors.
