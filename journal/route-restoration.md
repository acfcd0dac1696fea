# What `watch` restores, and which servers count

## A rebooted filter

A standby filter was ready but still out of the path 40 s after its reboot, and `status` said OK. A reboot clears its announcement.

| Option | Result |
|---|---|
| The filter announces itself when it is ready | Argued. Its first start would divert the players without the [proof](flow-proof.md) of `insert`. |
| `watch` runs `insert_command` | Argued. That also clears the block of a `remove` that ran at the same time. |
| `watch` ejects every absent filter, so that the router remembers it | Argued. It would outlast a restart of `watch`, but turn each loss of BFD into an ejection. |
| **`watch` runs `restore_command` for a filter that fell silent within 5 s of losing its route** | Chosen. A filter that reboots while `watch` is down stays out, and `status` warns. |

I first had `restore_command` announce unconditionally. That undoes a `remove` that reached only the filter, so `service-route restore` respects a
withdrawal since the boot.

## No restoration without the router's state

With only `insert_command` and `remove_command`, a file kept the states. It had grown a lock, a copy under `/run` and a test for a writable disk, and a
`remove` on a read-only disk was still undone after a reboot (C2). An ejection is now recorded as a removal, so no error in that file can insert a filter.
Such an inventory loses automatic restoration, and `watch` says so when it starts.

## An outdated master copy

`watch` can then neither deliver a keyring nor authenticate a filter (K10). It exits after 30 s, since in a rotation the nodes may get a keyring before a second
machine does. Its unit starts it again, so it goes on ejecting incompatible filters and recovers once the file arrives.

## A server that is off

One drained server that was powered off blocked `insert`, which is the normal state of a rolling reboot. The router is now asked about silent servers too.
If it cannot be asked, probes decide: a server with an even share of one service would leave samples without a record. That takes about nine samples for
each server and service, which fits into 5 s up to about 60 servers.

## "The XDP program has no keys yet"

`watch` once ejected a restarted filter with that reason. It is the link monitor's placeholder until its first update, which reads the links and so may wait seconds
for the kernel's RTNL lock. The monitor now first reports on the links that it read at the start. This is from reading the code; the ejection was not reproduced.
