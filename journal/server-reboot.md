# A server's reboot

## Problem

The default keyring source is under `/run`, so a rebooted server had no key until a person ran `keys publish`. It announced its route
as soon as its application listened, and reset its share of a filter's clients. Under load it also regained only 6 of 1,024 buckets.
Only the chosen designs were built.

## Delivering the keyring

| Option | Why not |
|---|---|
| Keep a copy on disk | After an emergency rotation the host would come back with the leaked key. |
| Make HTTPS the default source | Needs a web server and certificates before the first start. It stays an option. |
| The node fetches over ssh | Gives every node a login on the machine with the master copy. |
| A timer that runs `keys publish` | 600 ssh logins at each tick, and it would publish a step that the operator has not released. |
| **`watch` runs the publish command for the nodes that are behind** | Chosen. It already polls every node four times a second. |

A node without a key cannot authenticate its status, but a forged status only causes a delivery to the real node. `watch` publishes only
a master copy that some node has confirmed, unless no node has a keyring, so a restored backup or a second operator's machine with an old
copy publishes nothing.

## Delaying the announcement

`service-route watch` waits once, and only on a host without sessions, for at most 30 s. It cannot know the current generation. A keyring
that arrived after the daemon's start is taken as current. One that was already there may be from before the boot, so it must have been
held for 6 s, which covers two attempts of `watch`. The file's modification time was rejected: an HTTPS source has none.

## Its share of the buckets

While the server was away, its buckets filled with other servers' sessions. Moving them back resets those, and no syntick procedure may
end a session unasked. `status` therefore names the idle server, and the operator runs `--rebalance`.

| Option | Why not |
|---|---|
| Return exactly its former buckets, whose sessions are the youngest | At 30,000 connections/s and 4 M sessions, a session lasts 133 s on average. After a reboot those buckets are as full as any. |
| Pin old flows on the router, or forward them from the returning server | That is a load balancer. |

In rolling maintenance only the last server stays idle, because Linux gives a departing server's buckets to the emptiest member.
On plain ECMP with 60 servers, withdrawing the first, 15th, 30th or last moved 48%, 30%, 24% and 49% of 10,000 flows between the others.

`--rebalance` had a fault of its own: in a restored group the weights were the old bucket counts, so an idle server stayed idle.
