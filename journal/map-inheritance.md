# The layouts that an upgrade depends on are compile-time assertions

## Problem

A new process takes over a map only if the hash of its members' names and sizes is unchanged. That is safe against misreading, but silent: one
renamed member of a held completion would empty the replay set and the queue at the next upgrade, and only a test against the release would show it.
The services' policies were worse. They were read if the whole `Settings` had the same size, whatever its members.

## Options

| Option | Upgrade | Rollback | Code |
|---|---|---|---|
| Convert each old layout | Works | Loses the state, because the release cannot convert | A copy of each old struct, and a converter |
| Submit the old queue's segments again | Loses their deadlines | The same | Needs the old layouts too |
| **Assert the released hashes** | Works | Works | Eight assertions |

`released_layouts.hpp` fails the build if the shared state, the replay and held tables, the queue, the key history or the service settings change.
New state goes into a new map. The price is that dead members stay, and that a new field sometimes lives in spare bytes.

`Settings` changes freely, except that the services are its last member, where any release's process finds them from the map's size. Its size
must differ from the released one, which would otherwise take it for its own.

`test_held_and_queued_completions_survive_a_change_of_release` checks both directions with clients that never retransmit.
