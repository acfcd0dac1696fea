# Keyring: slots, sources and hand-over to workers

Every node must pick the same keys from its own clock, without talking to another node, and a worker must get them without a
lock. "Argued" below means reasoned, not built.

## Slot length

A cookie issued at the end of a slot must last 120 s on a clock that is ahead, and one from a clock that is ahead must
validate at once. Each live slot of each key adds 2^-27 to the forgery probability, and the budget is 8 x 2^-27.

| Option | Live keys in a rotation | Result |
|---|---|---|
| 64 s slots, current and previous, as Linux | 4 | Argued: the worst-case lifetime is about 60 s. |
| 44 to 64 s slots, four live | 8 | Argued: uses the whole budget, and a longer validity breaks it. |
| Slot length = (validity + 4 x skew) / 2 | 6 | Chosen. Three slots under any setting, and twice the promised skew. |

The length is in milliseconds, so an odd validity needs no rounding. A test checks the three slots for all 1,080,000 allowed
pairs of validity and skew.

## Sources

| Option | Result |
|---|---|
| Several sources, highest generation wins; or a cache on disk | Argued: a stale copy that answers first revives a retired key. |
| inotify for files | Argued: a second mechanism beside HTTPS polling, to save under 1 s a step. |
| One source, reread every second | Chosen. |

The first draft of the format had only `[[key]]` tables. A copy cut off between the two keys, as `cp` or `scp` briefly
leaves it, would have been a valid keyring of the new generation, and the node would then have refused the complete file as a
conflict within that generation. The redundant `phase` at the top and the quoted secret at the end of each table fix that; a
test parses every prefix of every phase.

Of 28 reformatted variants of a keyring (line endings, byte-order mark, spacing and so on), 20 read identically and 8 are
refused with a message; of an inventory's 28, 14 and 14. None is misread. The refused ones have wrong, missing or non-ASCII
values, or are not TOML.

## Hand-over to workers

| Option | Result |
|---|---|
| A thread publishes the live keys at each change | Argued: the expiry is then only as exact as that thread's wake-up. |
| Workers derive slot keys | Argued: OpenSSL's HKDF allocates. |
| `std::atomic<std::shared_ptr>` | Argued: takes a lock in libstdc++, and a worker may free the last reference. |
| A plain sequence lock | Argued: workers spin while a preempted writer holds it. |
| Seven slot keys per base key in a double-buffered sequence lock; workers select by the batch's time | Chosen. |

A batch costs two shared loads and a range check. A clock step of more than two slots leaves a worker without keys until the
next 100 ms tick. It then has none at all, because a partial list would make a server reset genuine completions.

A latch in the watcher alone would miss a clock that passes the expiry and steps back between two ticks, so the first worker
that sees the expiry sets a shared latch. The source has its own thread, so a stalled HTTPS request cannot delay slot keys.

## Wiping secrets

A destructor on `Secret` leaves the hexadecimal text in the buffers of the TOML parser, libcurl and OpenSSL. Masking the secret before
parsing was considered, but covers only the parser. The program instead wipes every block that it frees, and the stack after each
read. No packet path allocates. A test searches a node's memory after an emergency rotation: it finds the old secret in the first
release with a file source, and nothing now.

## A late delivery

A publish command that timed out left its `ssh` running, which could restore a leaked key after an emergency rotation. Killing the
process group at the timeout is not enough: the parent can be killed too, and a planned rotation's delivery can be slow without
timing out. So a guard shell kills the group when its pipe from the parent closes, a delivery ends as soon as the master copy
changes, and the next one waits for that. Bytes already in the network escape all three, so `install-keyring` also compares
generations on the node.
